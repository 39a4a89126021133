# BJ3. An idle terminal's keep-alive shuts its address out while its worker is down

Status: partly fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** Two processes share a service, and one is killed. An idle terminal of that one sends a TCP keep-alive, and no data. From then on the healthy process serves no new connection from that address: one was still waiting after 35 s. Release 0.5.0 answers at once, and so does this build without the keep-alive.
Behind a NAT or a balancer, one idle terminal thus stops all the others that dial. Handlers and Streams both show it.

**Cause.** The filter answers a held session's keep-alive with a zero window, unless the keep-alives are frequent or the recovery is large. `note_room()` begins a backlog at any zero window, with `freed_at` and `asked_at` at `kNever`. So neither the limit of 3 s nor that of 30 s runs, and no probe is sent.
Yet a keep-alive shows that its sender had nothing to send.

**Script.** `keep_alive_shuts_address_out.py`.

**Fix.** Such a peer can show nothing, so the wait for it ends as for a silent one. The script's dial was answered after 3.0 s. A pulse would get a real answer, but was not tried.

**Test.** `Backlogs.AHeldPeerThatOnlyKeepsAliveIsGivenUpAsSilent`.

**Left.** A further keep-alive during the wait starts the 3 s again. The script, whose limit is 4 s, took 6.0 s in three of four runs on a busy machine, and 4.2 s when its dial was moved 2 s nearer to the next keep-alive. It may therefore fail, and a second case with a limit of 7 s must hold.

**Cost.** The address's new connections wait up to 3 s after such a keep-alive, and are then marked `may_overtake`.
