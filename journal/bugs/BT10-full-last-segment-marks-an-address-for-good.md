# BT10. A backlog that ends with a full segment has its address marked for good

Status: partly fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** False marks without end, and a wait of 3 s, after one crash. It came with `awaits_writer` (95e69ba2). The manual admits lasting marks only for deadlines after an upstream's backlog.

**How it shows.** A terminal writes exactly 20 full segments in an outage, all of which are handled, and then stays connected and idle. It answers every probe. Rows were up to 3.2 s late, and every new connection from its address had `may_overtake` for the 40 s that were watched (11 of 11 connections in two runs at 95e69ba2).
Behind a NAT or a balancer that is every terminal. It takes a backlog of over 16 KiB that ends at a segment's boundary, so it is rare for any one terminal.

**Control.** With one byte more, or at 253af765, no connection is marked.

**Cause.** A backlog that stops at a full segment is taken to have a blocked writer, and only more input ended that doubt.

**Fix.** For a terminal it now ends 30 s after its last input.

**What is left.** The wait of 3 s and the marks of those 30 s remain, since TCP does not tell this terminal from one whose writer is blocked.

**Test.** `Backlogs.ATerminalsWriterIsNotTakenToBeBlockedForGood` failed without the fix. The finder's script is `BURST=20 ROLE=t survey_feed.py`. `BURST=28961` is the control. It is expected to fail for the 30 s of marks that are left.
