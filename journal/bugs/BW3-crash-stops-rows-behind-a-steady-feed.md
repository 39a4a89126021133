# BW3. After a crash of a few seconds, a steady upstream can stop every row for 30 s

Status: fixed

**Found by** an independent test of the last changes to the order of events and the mirror, by a model that had not written them.

**Kind and promise.** A long wait after one crash, with stock Linux on a clean link. The manual says that the wait "usually takes a round trip". It is a remainder of BT9, which the fix of [BW2](BW2-flat-flights-end-a-backlog.md) (5cb3efe2) has brought back.

**How it shows.** An upstream writes 200 bytes every 20 ms over a round trip of 0.1 s, and the gateway is killed for 3 s. In 2 of 3 runs at 5cb3efe2 no row ran for at least 20 s. In the one that was watched to the end, ten rows were 20 to 29 s late and marked.
It also showed with a write every 0.1 s over 0.6 s, after a crash of 2 s (one run), and at ef30f5e6 (one run).

**Control.** Rows were at most 0.2 s late with no crash, after a freeze, over 40 ms, at 253af765 and at d775f9ee (one run each).

**Script.** `crash_stops_rows_behind_a_steady_feed.py`, which needs `survey_feed.py`. `MORE=22` watches it to the end.

**Cause.** We made the backlog ourselves. After a zero window our SEQ is ahead of our output, so each ACK goes out twice. Each probe brought a further copy, and a steady sender always has a flight out. It took those duplicates for a loss, again and again, and its congestion window fell below what it needed.
So its buffer never emptied, and every retransmission made the filter forget its flights. This is [BP11](BP11-probes-make-a-sender-crawl.md) again, whose count of copies had left the doubled ACK out.

**Fix.** While our SEQ is ahead, a probe brings no copy until a second has passed with no input.

**What failed.** The first guess was that `kShortStallMs` was to blame. Counting flights as slack once a sender's merged writes had become short again left 3 of 4 runs as they were, and a dump of the entry then showed the retransmissions. One copy in place of two still failed 1 run of 8, and both with writes of 1,000 bytes.

**Test.** `Backlogs.TheyBringNoneWhileEachAckGoesOutTwice`. Side by side, the script failed in 4 of 4 runs before and in none after. So it did in one run each with `SIZE=1000`, and with `GAP=0.1 RTT=0.6 OUT=2`.

**Cost.** If both copies of such an ACK are lost, a deadline can wait a second longer.
