# BA4. After a crash, a session with a small SO_RCVBUF has a zero window for good

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A bare Session sets `SO_RCVBUF` with `set_option()`, as `docs/api.md` allows, to about one unit of the agreed window scale. The application is killed once and restarted at once.
With this kernel's stock `tcp_rmem` (scale 10) that takes the least buffer, 1,024. On a host that is tuned for throughput it takes 2,048 (`tcp_rmem` up to 64 MiB), 4,096 (128 MiB), 8,192 (256 MiB) or 16,384 (512 MiB).

An upload of 20 kB took 0.3 s before the kill. After it none of 20 finished in 20 s, and none was reset, with each of those five settings. The script's own, 4,096 with 128 MiB, failed in 3 of 3 runs, and the others were run once. A load run with stock settings and mixed buffers left 10 of 870 sessions hanging for its last 40 s. In the two traces that were read, every probe got a zero window although all input was committed.

All finish without the kill, and with 2,048 at scale 10.

**Cause.** The first socket had agreed on its listener's window scale, and Linux rounds a window up to that unit. A splice set the small `SO_RCVBUF` before `connect()`, so the new socket took a scale of zero and offered less than one
agreed unit. The filter has to round that down to zero, while the socket took its window to be open.

**Fix.** If the session has a scale, a buffer below 128 KiB is set after the splice's handshake, as it was on the first socket. A larger one is still set before it, since it may be what gave the session its scale.

**Test.** `test_a_small_receive_buffer_keeps_its_window_through_a_crash` in `tests/client/test_dropped.py` failed without the fix.

**Cost.** None.
