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

**Left.** After such a short stall, a backlog of short segments can still be overtaken with no mark, as it was in 3 of 3 runs after 0.6 s (`SHORT=1`). After a long one, a steady sender can hold deadlines back for up to 30 s, which is [BW3](BW3-crash-stops-rows-behind-a-steady-feed.md).

**Test.** `Backlogs.SuchFlightsEndNoneAfterALongStall`. The finder's script failed in four forms of four before, and held in all four afterwards. The three scripts that always passed had lost their last lines to a tool that removes unused imports, and have them back.

**Cost.** That of the long stalls above.
