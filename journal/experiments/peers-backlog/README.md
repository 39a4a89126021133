# Learning from the peer that its backlog has arrived

`series.patch` applies to 33272771 with `git am`. It is not in the product, although the accounts inside it say "fixed".

With an early build of it, the scripts of EN3, EN15, EN16, AD7, CH2, LG3, LG4, LG6, LG7 and LG8 held, in one run each.
It also has cures for AS1, AH4, AM1, AM2, AM4, AF1, AF2, AP2 and BA1, in commits of their own. The kernel tests of AF1, AF2 and AP2 have not been run, nor have BA1's scripts.

**It breaks `test_a_gateway_loses_no_queued_connection_with_the_table`** in `tests/daemon/test_unclaimed.py`, where a terminal times out. That has not been traced.
One guess is that each of its 150 connections starts with a backlog after the table loss, so that the next waits for its peer's answer. The wider list of sockets in `Strays` is the other suspect.
