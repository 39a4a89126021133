# CL9. A paused Stream shuts its address out once its peer resets

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A paused Stream whose peer has reset holds back all new connections from that address.
None of 10 new connections was served in 20 s. After a FIN, all were served at once.

**Cause.** `Stream::Impl::declare_debt` ignores the pause once the session has ended.

**To try.** Treat paused input alike before and after the end. KB4 is what then lets a reversal pass it.

**Test.** [`clients/paused_stream_shuts_its_address_out.py`](../../tests/finds/clients/paused_stream_shuts_its_address_out.py) shows it, and is expected to fail.
