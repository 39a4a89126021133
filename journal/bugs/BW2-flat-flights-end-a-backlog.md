# BW2. Flights that grow slowly end a backlog, so a time-out passes its answer with no mark

Status: partly fixed

**Found by** an independent test of the last changes to the order of events and the mirror, by a model that had not written them.

**Kind and promise.** A wrong answer with no mark, after one crash or freeze, on a clean link with timestamps. Rule 3 of the server layer. The fix of BT9 (0cb3c34f) brought it, and has undone that of [BJ6](BJ6-writes-kept-apart-end-a-backlog.md).

**How it shows.** An issuer writes 1,500 answers of 100 bytes with `MSG_EOR` in an outage, over an unlimited link with a round trip of 20 to 100 ms. A time-out ran after 73 to 912 of them, unmarked, and up to 4.6 s ahead of its answer (7 of 7 runs at 9f3a94db and d775f9ee).
Two of those were freezes in which the sender had a retransmission time-out, which the manual's exceptions do not cover. It also showed for a terminal (one run), and without that flag for an issuer that also writes to another socket (4 of 4).

**Control.** At ef30f5e6 each of those cases kept its order. So does the later build if the issuer has neither the flag nor another socket.

**Cause.** By reading. `weigh_flight()` gives slack to every flight but the first until one has grown, and two such flights end the backlog. To count, a flight must exceed the longest by an eighth and one and a half writes, in a single step. A slow start from one segment does not do that in time, and neither does a window that grows slowly.

**Why no script showed it.** BJ6's script, `records_end_a_backlog.py`, sets its variables and ends, so it always exits with 0. The scripts of BJ5 and BJ8 lack their last lines too.

**Script.** `flat_flights_end_a_backlog.py`, which needs `survey_writes.py` with its new variable `EOR`. Try it also with `FAULT=freeze`, and with `EOR= OTHER=1 SIZE=40 WARM=40,1000 BYTES=400000`.

**Fix.** Flights that are all alike count only after a stall of under 1.5 s, or that soon after the entry was made again. A longer stall keeps enough back for a steady sender's flights to shrink afterwards. The length is a guess.

**What failed.** Asking for six such flights, so that a slow start could show itself, still let the time-out run at the 73rd answer of 1,500: a sender behind a zero window has no time-out, and its flights really are alike.
Measuring the stall from the backlog's date alone brought [BT9](BT9-steady-feed-stops-deadlines-after-a-resize.md) back for a table loss, after which that date is a presumption.

**Test.** `Backlogs.SuchFlightsEndNoneAfterALongStall`. The finder's script failed in four forms of four before, and held in all four afterwards. The three scripts that always passed had lost their last lines to a tool that removes unused imports, and have them back.

**Second fix.** Flights can shrink by chance, and after a short stall they prove nothing. So they now decide only when the wait ends. An upstream's flights of several short writes count as proof only if it has merged its writes in this backlog, to over twice their usual length. Otherwise deadlines are marked until it answers a probe with nothing in flight, or for 32 times the stall's length, and 30 s at most.
With `SHORT=1` and with writes of mixed sizes, time-out and answer then both had their marks, where neither had one before (one run each). `BusyUpstream.WritesThatWereNeverMergedLeaveItInDoubtForATime` and the two tests after it show the rule.

**What else failed.** Giving such a backlog up, so that a new one began at once, marked only the endings by flights that were all alike. It left BP6 unmarked, and made rows wait again after a resize.
Doubting single writes too, and peers without timestamps, marked [BP6](BP6-two-links-end-a-backlog.md)'s time-out as well. But `engine.senders` then found needless marks in 5 of 1,000 schedules.

**Left.** The time-out still goes first. It has no mark if the backlog outlasts that time, if its first writes were long of themselves, if its flights look like single writes or have no timestamps, or if the peer is a terminal. A terminal that is in doubt would stop the other peers of its address from being asked, which turns waits into overtakings.

**Cost.** An upstream that is never idle, and whose backlog was too small to be merged, has deadlines marked for nothing. With 200 bytes every 20 ms over 0.1 s, that was at most one row after a resize, and all of the 12 s that were watched after a table loss. None was later than before.

**Since 0.6.0,** the cases under "Left" have [the marks that follow a hold-up](../marks-from-history.md), unless the backlog outlasts `doubt_seconds`.
