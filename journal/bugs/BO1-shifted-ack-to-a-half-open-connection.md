# BO1. A half-open connection gets a shifted ACK after a table loss

Status: open

**Found by** a checked load of 1,500 terminals with faults (seed 90103), on overloaded cores, while the wait for a peer's backlog was being built.

**How it shows.** The checker counted seven ACKs of what had never been sent. One was examined. It was 2^30 behind, and went to a half-open connection after a table loss. The peer answered with a RST and dialled again, so nothing was lost.

**Cause.** A listener's half-open socket outlives the table, and repeats its SYN-ACK. The new table has not seen that SYN, so `probe_instead` removes the SYN flag, as it did in 0.5.0. The ACK field stays as the socket wrote it, which is 2^30 too low.
A peer in SYN-SENT answers with a RST, which removes the half-open socket, and repeats its SYN. Its `connect()` goes on, so the application sees only a delay. The test below shows that very segment.

**Why it stays.** Only the lost table knew whether that socket is shifted. One that was opened in a drain or under 0.4.0 is not, and adding the shift would then acknowledge 2^30 bytes that were never sent. A number that is too low breaks no promise.
Dropping the segment would leave a peer waiting that is connected and silent, and without its ACK flag no peer answers it.

Another seed (90102) had two waits of about 3 s, and two ages that were too low across a table loss. Those have not been traced either.

**Test.** `test_a_handshake_that_outlasts_a_table_loss_draws_no_shifted_ack` in `tests/known/test_openings.py`, which is expected to fail.
