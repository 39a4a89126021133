# BP4. In a paced recovery, a reversal overtakes with no mark a payment behind the pacer's limited window

Status: partly fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after one crash. Rule 3 of the server layer (P-order-1). It is a remainder of AD7, which is marked as fixed.

**How it shows.** A hundred terminals, each at its own address, send 20 kB of log lines and a payment in an outage. Each dials again and reverses. Over 10 Mbit/s, 4 to 16 reversals ran first, and neither side had a mark (4 of 4 runs). On an unlimited link it was 6 and 1. The random load showed it with seeds 771010, 771018, 771024 and 771025, for ordinary pipelined payments that had used the window up seconds after the restart.

**Control.** With ten terminals, so that nothing is paced, none ran first. Nor did any with 8 kB, which fit into that window (3 runs). Release 0.5.0 let all 100 go first over 2 Mbit/s, so this is no regression.

**Cause.** The pacer's limited window keeps its edge, as a pause does, but using it up began no backlog. And silence counted although the peer had room for less than a segment.

**Fix.** Both now treat that window as a pause.

**What is left.** In one of three runs with the fix, one reversal of 100 still went first with no mark. That run had no capture, and it has not been traced. It showed in one of two later runs, and in none of two since the cure of [BW3](BW3-crash-stops-rows-behind-a-steady-feed.md), which is too few to tell.

**Test.** `Backlogs.ALimitedWindowThatIsUsedUpShowsNothing`. The finder's script is `paced_window_hides_a_payment.py`.

**Since 0.6.0,** such a reversal and its payment have [the marks that follow a hold-up](../marks-from-history.md). The untraced case is not [GW20](GW20-last-segment-of-a-backlog-loses-its-date.md): after that fix, 1 and 3 of 100 reversals still went first in two runs on an overloaded machine.
