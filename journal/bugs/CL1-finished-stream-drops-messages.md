# CL1. A paused Stream dropped its messages a hold time after an orderly close

Status: fixed

**Found by** an independent test of Streams, by a model that had not written them.

**How it showed.** A program had ended its output and paused its Stream. The peer sent 50 messages and a FIN, and all were acknowledged. When the
pause ended after more than the hold time, the Stream ended as `gone`, and neither `message()` nor `undelivered()` gave anything.

**Cause.** The daemon frees a session's entry and record a hold time after both FINs, whether or not its owner still has it. The library took their
absence for an error that casts doubt on the row. `message()` then withheld the messages while `input_ended()` stayed true, so the manual's loop
consumed them as a last fragment.

**Fix.** A missing entry is no error once our FIN is acknowledged and the peer's is committed. A missing record is none once it has confirmed both
ends, since no later save can release anything to the peer; the confirmation checks for a fence instead. For every other ending, `input_ended()` is
now false while `message()` withholds input, so that input stays in `undelivered()`. The manual's loop now shows that call.

**Wrong turns.** Reporting the loss as `finished` was considered. It would end the Stream at a moment that depends on the daemon, and a program that
takes one message in each transaction would drop the rest.

**Tests.** `test_they_outlast_the_hold_time_of_a_session_that_closed_in_order` and `test_those_in_doubt_do_not_pass_for_a_last_fragment` in
`tests/python/test_waiting_messages.py`. Both were seen to fail without the fix.

**Cost.** None while the entry exists. If the process dies after the record has gone, nothing vouches for the row, and its messages are in
`undelivered()` ([KB7](KB7-ended-record-goes-early.md)).
