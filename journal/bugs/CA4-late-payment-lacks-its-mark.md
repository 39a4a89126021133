# CA4. A cut-off terminal's payment comes after its reversal without `overtaken()`

Status: fixed

**Found by** an independent test of the last fixes to the store and the order of connections, by a model that had not written them.

**Kind and promise.** A missing mark. "When a wait ends unfinished" says that the input which was passed has `overtaken()`. It is no regression, since ef6499bb has it as often. 0.5.0 has no such marks.

**How it shows.** A terminal sends a heartbeat in an outage of the gateway, loses its path, and pays. A new connection from its address reverses, and goes ahead with `may_overtake()`. The path is mended within the next 6 s.
Of 24 such payments, 5 to 9 had no `overtaken()` (5 of 5 runs at 1026ea37, and 5 to 10 in 5 of 5 at ef6499bb). Every reversal had its mark. It also showed with a single terminal. With 40 terminals it did not show in 14 runs, perhaps because their recovery is paced.

**Control.** If no path is cut, every payment comes first.

**Cause.** In the two captured cases, the first segment that reached the terminal was our probe, with a sequence number below its window. Linux ignores the ACK in such a segment, so it kept the payment back and answered with an empty segment.
The payment followed the retransmission of the heartbeat's reply. Payments whose terminals got that retransmission first were marked.
The rest is by reading. `hear_of_backlog()` begins a new backlog for an unheard peer, and `backlog::begin()` sets `was_told`. So `weigh_silence()` takes that one empty segment as proof that nothing is left, and `unheard_end` falls to the heartbeat's end.
A reversal that came between that answer and the payment would lack its mark too. Three runs that tried for this did not show it.

**Fix.** That new backlog keeps what the old one knew of whether the peer has our ACK.

**Script.** `late_payment_lacks_its_mark.py`. All 24 payments then had their marks, in both of two runs.

**Test.** `Backlogs.AnUnheardPeerThatLacksOurAckShowsNothingByItsAnswer`.

**Cost.** Such a peer stays in doubt until a later segment of ours has reached it.
