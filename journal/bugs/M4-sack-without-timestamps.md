# M4. With SACK and no timestamps, an upload's timer doubles from hole to hole

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** With no fault, eight Linux terminals that had SACK and no timestamps uploaded 1 MB each over a link with 3% loss. None had finished after 25 s. With 0.3.0 all took under 7 s.

**Cause.** The fix of [R1](R1-stale-retry-clock.md) offers SACK by default. We send no blocks, so each hole needs a time-out, and each ACK then covers a retransmission. Without an echo it gives no sample, and the timer stays
backed off. An earlier entry on stalls had hinted at this, and I had let it go.

**Fix.** SACK is struck from a SYN that has no timestamps. R1 needs an echo, so those peers do not have it. The finder's uploads now take 1.2 to 3.6 s.

**What is left.** An upstream that answers our SYN with SACK and no timestamps has agreed it by then.

**Tests.** `test_sack_is_not_agreed_without_timestamps` in `tests/wire/test_handshake.py`. The test of four SACK blocks used a peer without timestamps, and now leaves the option out of that one segment.

**Cost.** Such peers get no SACK even with an explicit `sack = true`.

**Test of what is left.** [`left/upstream_with_sack_alone_backs_off.py`](../../tests/finds/left/upstream_with_sack_alone_backs_off.py) is expected to fail, though its losses are random. It needs `sack = true` and no outage. Two of its four uploads of 1 MB were unfinished after 25 s.
