# The echo that a peer without SACK gets

## The problem

SACK was on in 0.4.0 only because of [R1](bugs/R1-stale-retry-clock.md). Linux's source shows the steps.

1. The round trip jumps past the time-out, and the peer sends its small requests again as one segment.
2. The ACK for the first of them echoes a TSval from before that, so the peer undoes the time-out. The segment is no longer marked as lost, but is still counted as retransmitted.
3. A second time-out counts it again. The count never returns to zero, so the time of the first retransmission stays, and every later time-out is judged by it.

The ACK of step 2 leaves before anything has gone wrong, so no rule that waits for a sign can help.

## The rule

A peer without SACK gets a TSecr of zero, which Linux takes for none. It times fresh segments by its own clock, and needs an echo only to end a back-off. So the ACKs up to the first that covers a
retransmission echo the newest TSval, which cannot be older than the peer's first retransmission. The timer's repeats of a reopening have it too. A prototype echoed only after a stall, and found that four looser
rules lost up to 2.5% of terminals.

| Terminals with a user time-out: three jumps of the delay, and later a freeze of 2 s | Lost |
|---|---|
| 0.4.0 with `sack = false` | 163 of 200 |
| With the rule | 0 of 200 |
| With the rule, at 1% loss | 0 of 600 |

Our own socket is Linux without SACK too. It gets the peer's echo only with an ACK that leaves no retransmission in flight ([CO1](bugs/CO1-own-socket-gives-up.md)).

## Other stacks

**gVisor** takes no sample of its own once timestamps are agreed, so only an echo ends its back-off. The filter cannot see that a lone request's first copy was lost, so the timer
doubles at each such loss. Of [eight lost requests in a row](experiments/echo/test_lost_requests.py), the last waits 25.6 s, where each should wait 0.2. That is a real cost.
Release 0.5.0 took input after 3 s of silence for a retransmission, which kept that wait under 3.2 s. But that echo brought R1 back for Linux, as [CO13](bugs/CO13-quiet-terminal-gives-up.md), and gVisor's SYN cannot be told from Linux's.

**lwIP and libslirp** show no growth in the same experiment.

**Windows** could not be tried, and might take a zero for a time. So a peer keeps RFC 7323's echo if its SYN has timestamps after both the scale and SACK, as BSD and Windows send them and
Linux never does. That mark is lost with the table, and the session then follows the rule.

The same order of options has replaced a wrong guess, that Linux offers a window scale over 3 and lwIP does not. Both derive it from a buffer's size. Linux puts SACK before the scale, and lwIP after it.

## Tests

`tests/protocol/echo_test.cpp` has the rule. In `simulation.delay_jumps_past_the_time_out`, the model peer fails at step 2. That scenario at once found that a session's first input counted as following a silence.
`simulation.delay_jumps_past_our_own_time_out` applies the same check to our socket.

The drawn schedules check our socket too, but only for output that was in flight at its last time-out (`acks_queue`). ACKs queue between the filter and the model's socket, which may meanwhile send new output
and repeat it in a fast retransmit. That undoes no time-out. The wider check failed 16 of 300,000 schedules, and the one that was traced was of this kind.
