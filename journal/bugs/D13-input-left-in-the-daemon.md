# D13. A resize left card data in the daemon's ordinary memory

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found requests in
the daemon's heap 5 s after their commit.

The move of a table read the input copy through ordinary vectors. Every scan of a map now reads into a
`SecretBuffer`, which is left out of core files, is locked in memory where the limit allows, and is
erased afterwards. A move does not fail for want of that lock, because an upgrade depends on it.

`test_a_move_leaves_no_input_in_the_daemons_memory` in `tests/daemon/test_input_copy.py` shows it. Each
scan now maps and erases up to 1 MiB.
