# BT3. The timer of a terminal that stays away runs only once, or never after a table loss

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** A deadline is missed without limit. It is a remainder of V22, which is marked as fixed. The manual says that a session's own timer goes ahead when it has not been resumed 10 s after a restart and none of its input has reached this host.

**How it shows.** A handler sets a timer, and sets it again for 2 s each time that it runs, as one that counts missed heartbeats does. The gateway is killed, and the host has no route to the terminal when it returns. The terminal sends nothing.
The timer ran once, after 11 s, and not again in 40 s (3 of 3 runs at c4a47038, two of them shorter). If the table is lost too, it never ran (2 of 2).

**Control.** Without the kill it ran every 2 s, with or without the table loss.

**Cause.** By reading. `Slot::set_timer()` clears `timer_lacks_socket_`, so the next deadline asks the filter about the peer's own buffer, which only a probe can settle. That is the wrong turn that V22's account describes.
After a table loss `arrived` is unknown, and `ask_unread()` then reports input that has arrived.

**Fix.** Absence is now a state of the session, from 10 s after its first try at a resume until it has a socket. Each of its timers then waits only for input that the filter is known to have, and is marked.

**Test.** `Waits.EachTimerOfAnAbsentTerminalIsMarkedAndSoIsItsFirstInput` in `tests/engine/waits_test.cpp` failed before. Only the script has the table loss.

**Script.** `absent_terminals_timer_stops.py`, and with `HOW=drop`.
