# BV4. The engine's simulation fails the reset of a terminal that sends 16 KiB after a close

Status: fixed

**Found by** a run of fresh schedules with `--senders`.

**How it shows.** Seed 771364 fails with "lost session: 104 was reset for no fault of its own".

**Cause.** The handler of that schedule has no `on_close`. Its terminal sent 16,394 bytes behind the close, all of which were kept as a row, and was then reset. That is the limit of [BK10](BK10-input-after-close-fills-memory.md), which `connection.hpp` states.
The checker is older than that limit, and its peers seldom send so much. Seed 8810564 without `--senders` fails in the same way, with 16,384 bytes.

**Fix.** The product does what it promises, as a second reader confirmed. The checker now allows that reset only for a handler without `on_close`, after a committed close, with 16 KiB kept in the session's row, and if the peer has all its output or has stopped reading. Its messages and its output are checked as before.

**Script.** `failing_schedule.py SEED=771364`.
