# BJ8. A resize soon after a table loss probes idle terminals, and a NAT resets them

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** Ten idle terminals share an address, and a firewall rule stands in for a NAT that has forgotten their flows. The table is lost under a running gateway, and is resized a second later. When another terminal of that address dials, all ten are probed and reset.
Release 0.5.0 keeps all ten, and so does this build after the loss alone, or after a restart of the gateway and a resize. The journal says that an idle peer is not probed after a move or a table loss.

**Cause.** `note_move()` measures idleness from `born_at`, which a refill sets anew. So for 30 s after a table loss no session counts as idle, although the adoption had found it at rest and left it unasked.

**Script.** `resize_after_loss_resets_idle_terminals.py`.

**Fix.** A move also leaves a peer unasked that the adoption had left so, unless it has sent input since.

**Test.** `Backlogs.AMoveLeavesAPeerUnaskedThatALostTableHadLeftSo`.

**Cost.** None.
