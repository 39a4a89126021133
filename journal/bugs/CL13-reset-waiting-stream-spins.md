# CL13. A reset of a waiting Stream makes a `select()` loop spin

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A reset of a Stream that waits for its turn makes a `select()` loop spin.
An idle loop made over 33,000 turns a second in place of 40.

**Cause.** By reading, the descriptor becomes ready at the error, but `Stream::Impl::receive` does not ask for it until the Stream's turn.

**To try.** Ask for the error during the wait.

**Test.** [`clients/reset_waiting_stream_spins.py`](../../tests/finds/clients/reset_waiting_stream_spins.py) shows it, and is expected to fail.
