# LK1. With BBR on a route, a download crawls for 15 s after a crash

Status: partly fixed

**Found by** a study of slow links, with the drill.

**How it showed.** Four downloads over 150 ms fell from 101 to 9 Mbit/s.

**Cause.** The new socket times the filter's handshake, and BBR keeps those few microseconds as the least round trip for 10 s. The daemon already gave spliced sockets CUBIC
on a host whose default is BBR. But the drill names BBR on a route, and `connect(2)` puts a route's choice in the place of the socket's.

**Fix.** The library looks again once the socket has connected. It takes Reno if the host does not let its user choose CUBIC. The downloads now keep 107 of 108 Mbit/s, in one run.

**What is left.** The session does not go back to BBR, which would start again from the same sample for 300 s. A route with `congctl lock` allows no change.

**Test.** `test_a_spliced_socket_does_not_keep_the_bbr_of_its_route` in `tests/wire/test_options.py`.

**Test of what is left.** In [`left/locked_bbr_crawls.py`](../../tests/finds/left/locked_bbr_crawls.py), which is expected to fail, 3 MB took 1.4 s before a crash and 4.6 s after it.
