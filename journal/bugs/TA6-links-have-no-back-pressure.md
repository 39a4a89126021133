# TA6. A TCP server's output to a terminal that did not read was taken without limit

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The server sent lines of 1 MB to a terminal that did not read. The front took about 270 MB from it, and its memory peaked at 1.4 GB in each of three runs. In one, `holdfast why` showed it frozen for 1.5 and 2.8 s, and another terminal's reply took over a second. The terminal was reset as `over_limit`, and its output became rows. On plain TCP the server would have waited.

**Cause.** The front goes on reading a link whose terminal has no room.

**Fix.** After each 64 KiB from a link, the front asks `Steps::has_room()`, and stops reading the link until that is true again. The same flood then ended after 4 of its 400 lines, and another terminal was answered at once.

**Test.** `test_a_terminal_that_does_not_read_closes_the_servers_window`, and `tests/finds/front/pushes_have_no_back_pressure.py`.
