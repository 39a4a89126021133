# BJ9. A resize within 3 s of a table loss shuts addresses out for 30 s

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** The table is lost under a running gateway, and is resized a second later. A new connection from an address that has an idle terminal then waits 30 s for its first reply. Release 0.5.0 answers at once, and this build within 0.7 s if the resize comes 5 s after the loss.

**Cause.** The adoption leaves a session at rest unasked, with `next_ask_at` at `kNever`. The move does not count it as idle (BJ8), and `note_dropped_input()` sets `asked_at` to `kNever` in the backlog that is still open. So it is never probed, as captures show, and its 3 s never run out.

**Script.** `resize_after_loss_shuts_address_out.py`.

**Fix.** It is that of [BJ8](BJ8-resize-after-a-loss-probes-idle-terminals.md), and a move now lets any other peer be asked again. In the four runs of the script that could be staged, the reply came after 2.6 to 2.7 s, which is the time that an idle peer gets. In two more, a busy machine made the resize too slow.

**Test.** `Backlogs.AMoveLeavesAPeerUnaskedThatALostTableHadLeftSo`.

**Cost.** None.
