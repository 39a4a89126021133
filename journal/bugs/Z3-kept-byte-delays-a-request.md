# Z3. The wait for the last byte's ACK delays a request that is written in two parts

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A Linux terminal without options wrote half a request in an outage, and Nagle's algorithm kept the rest back. Replies
came up to 1.1 s after the return, where 0.3.0 took 0.03 s.

**Cause.** The fix of [K21](K21-lwip-aborts-after-table-loss.md) keeps the last byte's ACK back until the peer sends. This peer waited for that ACK, so it came only with
the timer's third tick.

**Fix.** The answer to the first probe ends the wait too. That probe follows a repeat of the window, so lwIP answers it without having sent
its input only if every update so far was lost.

**Test.** `test_the_last_byte_is_acknowledged_once_the_peer_answers_a_probe` in `tests/wire/test_unanswered.py`.

**Cost.** Such a request still waits for the first tick, 0.1 to 0.2 s, and a round trip. lwIP now survives two lost updates for certain, not three.

**Test of what is left.** [`left/last_byte_waits_for_a_tick.py`](../../tests/finds/left/last_byte_waits_for_a_tick.py) measures that wait, which was 0.19 s, and is expected to fail.
