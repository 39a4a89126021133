# BY2. Under the manual's loop, a terminal that reads nothing still shuts its address out

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** New connections hang, with no fault. The manual says: "If a peer is still there and has taken none of that reply for 30 s, new connections go ahead". It is a remainder of [BM8](BM8-deaf-stream-shuts-its-address-out.md).

**How it shows.** The program takes every message whatever its `room()`, as the manual's loop does. One terminal sends requests of 200 bytes until its socket is full, and reads nothing. None of five new connections from its address was answered, in 75 s in one run and in 150 s in another. Another address was answered. A terminal that asked for one download and then sent 200 kB had the same effect (one run).

**Control.** If the terminal reads, all five are answered at once (one run).

**Release 0.5.0.** It answers all five at once (one run), so this is new.

**Cause.** Such a loop has consumed all whole messages by the time that the output's limit pauses the Stream, so what waits is in the peer's own buffer, behind our closed window. New connections wait for that backlog. But `advance()` watches for deafness only while `core.input()` is not empty, and `declare_debt()` reports it only if the Stream `owes` a whole message.

**Script.** `deaf_terminal_still_shuts_its_address_out.py`.

**Fix.** A Stream watches for deafness whenever its output holds it up. Its word then counts for a hidden backlog as well as for a debt, and is repeated to a new table.

**Test.** `test_so_is_input_that_the_peer_still_has_behind_a_closed_window` in `tests/python/test_deaf_peers.py` failed before. The script's five connections were then answered after 28 s. They were answered at once when the table had been lost after that wait, in one run by hand.

**Cost.** Every inbound Stream that is at its limit on output takes a timer's descriptor for that time, if there is one to be had.
