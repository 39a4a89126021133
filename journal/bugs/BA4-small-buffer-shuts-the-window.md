# BA4. After a crash, a session with a small SO_RCVBUF has a zero window for good

Status: open

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A bare Session sets `SO_RCVBUF` with `set_option()`, as `docs/api.md` allows, to about one unit of the agreed window scale. The application is killed once and restarted at once.
With this kernel's stock `tcp_rmem` (scale 10) that takes the least buffer, 1,024. On a host that is tuned for throughput it takes 2,048 (`tcp_rmem` up to 64 MiB), 4,096 (128 MiB), 8,192 (256 MiB) or 16,384 (512 MiB).

An upload of 20 kB took 0.3 s before the kill. After it none of 20 finished in 20 s, and none was reset, with each of those five settings. The script's own, 4,096 with 128 MiB, failed in 3 of 3 runs, and the others were run once. A load run with stock settings and mixed buffers left 10 of 870 sessions hanging for its last 40 s. In the two traces that were read, every probe got a zero window although all input was committed.

All finish without the kill, and with 2,048 at scale 10.

**Cause.** This comes from reading the code. The first socket agreed the listener's scale, and Linux rounds its own window up to that unit. `Splicer::arm` (`src/client/splice.cpp`) applies the option before `connect()`, so the new socket takes a scale of zero and offers less than one agreed unit.
`window_field` (`src/protocol/numbers.hpp`) rounds that down to zero. The socket takes its window to be open, and so never offers more.

**Cure to try.** Apply `SO_RCVBUF` after the handshake, or round a window that is not zero up to one unit and give the socket that much room.

**Test.** [`core/small_buffer_shuts_window_for_good.py`](../../tests/finds/core/small_buffer_shuts_window_for_good.py) shows it, and is expected to fail.
