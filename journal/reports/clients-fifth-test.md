# Handlers, steps, Streams and the examples

The scripts of its finds are in [`tests/finds`](../../tests/finds/README.md), and its loads were not kept. A label such as `P-store-7` is the tester's name for a promise.

This is an independent test of the clients and connectors at 5c613f5, by a model that had not written them. It found seven bugs, which follow worst first.
Each script runs a Python program on the unchanged library and daemon, and each control passed. The causes come from reading, and no cure was tried.
BB1's first control, a handler with `on_message`, failed because it has the same bug, and was replaced. The scripts import `promises/rig.py` through `kit.py`.

## BB7. A malformed frame and one failed transaction lose a Stream's acknowledged messages

**Kind.** Lost data. It breaks P-stream-1, that `roll_back()` loses no input, and P-stream-5.

**Trigger.** Five payments wait in a paused Stream, acknowledged, and a stray line end and a FIN follow them. The program runs the manual's loop. Its first transaction fails, so it calls `roll_back()` and handles the input again.

**How it showed.** The second pass got none of the five from `message()`, and `undelivered()` was then empty, in 3 of 3 runs. This is a new way into the mistake of CL1, and needs no hold time. Adding only `gone` and `finished` to the list below would leave it.

**Control.** If the last frame is too long and not malformed, the second pass gets all five.

**Cause.** By reading: In the first pass, `Stream::message` reaches the bad frame and ends the session as `bad_message`, which `leaves_messages` (`src/client/stream_impl.cpp`) lacks. After the roll-back, `message()` withholds the sound messages while `input()` and `input_ended()` still show them. The manual's loop consumes them as a last fragment.

**Cure to try.** Add `bad_message` to `leaves_messages`, and make `input_ended()` false whenever `message()` withholds messages.

**Test.** The suite has none. The script `roll_back_after_bad_message.py` shows it.

## BB1. A release on steps opens a handler's sessions a second time

**Kind.** Wrong answer. It breaks P-engine-5, that an opening takes effect once.

**Trigger.** A program with a handler is upgraded, by a standby and SIGTERM, to a release that uses steps on the same store. There is no fault. The manual does not describe this change, and refuses only the opposite one.

**How it showed.** All 20 terminals were greeted again, and their opened step set their state afresh. So each had two payments of 80 approved from a credit of 100, and the upstream got a second sign-on on the same link. That was so in 4 of 4 runs with `on_input`. With `on_message` (`FIRST=on_message`, two runs), only the upstream, which had sent no message, was opened again.

**Control.** If both releases use steps, all 20 second payments are declined and there is one sign-on.

**Cause.** By reading: `SessionFormat::save` (`src/host/session_format.cpp`) leaves out the section of events for a handler's session that is opened and has no numbered message. `progress_of` reads a missing section as `opened = !steps`, so its meaning depends on who reads it.

**Cure to try.** Take a missing section as opened for every reader, if the stores of earlier releases allow that, or refuse such a store.

**Test.** The suite has none. The script `steps_open_a_handlers_sessions_again.py` shows it.

## BB2. A release on steps uses up a handler's timers, and leaves its records unmentioned

**Kind.** Lost data. It breaks P-order-3 and P-store-11.

**Trigger.** A handler with running timers is upgraded to a release on steps, which commits the steps that it ignores, as the manual says. That release is taken back after 5 s.

**How it showed.** None of 20 timers ever reached `on_timer`, in 4 of 4 runs. The release got 20 steps of the kind `begun` that it had not begun. With `WHAT=records`, 20 records of answered payments were waiting for the back end. The standby passed its checks and served, none was delivered, and its log did not mention them, in 4 of 4 runs. By the code they stay in the store.

**Control.** If the next release is a handler, all 20 timers run and all 20 records are delivered.

**Cause.** By reading: `Slot::next_kind` gives a stored timer whatever the style, and `kind_of` (`src/api/step.cpp`) turns every kind that it does not know into `begun`. Steps set `takes_records` to false. `require_no_steps` (`src/host/journal_loading.cpp`) has no counterpart for this direction.

**Cure to try.** Refuse steps a store that has timers or unreleased records, in a standby's checks too.

**Test.** The suite has none. The script `steps_drop_a_handlers_timers.py` shows it.

## BB3. An orderly close discards acknowledged input that is no whole message

**Kind.** Lost data, in plain use. It breaks P-engine-3 and rule 2 of `docs/server.md`, by which acknowledged input is offered, shown at the close or kept as a row.

**Trigger.** A terminal sends lines of which the last has no newline, has them all acknowledged, and sends a FIN. The program has the default options, and never calls `close()` or `abort()`.

**How it showed.** None of 20 last lines was in any step, in the closed step's bytes, in a row or in the log, and the last close was told as orderly. That was so in 3 of 3 runs with steps, and in 3 of 3 with a handler that has `on_close` and no `on_end` (`STYLE=handler`). Only a fragment is lost. `steps.hpp` promises the closed step's bytes only after a reset, so this may be intended, but the rule has no such exception.

**Control.** If the terminals end with a reset, all 20 last lines are shown at the close, in both styles.

**Cause.** By reading: At the FIN, `Slot::settle` (`src/engine/slot_flow.cpp`) and the default `on_end` make the same close as an application would, and `Inbox::discard` consumes the rest.

**Cure to try.** When the library itself closes at a FIN, end the output and leave the rest for the closed event.

**Test.** The suite has none. The script `fin_discards_acknowledged_tail.py` shows it.

## BB5. After a change of working directory, a standby watches the wrong store and a clean stop erases nothing

**Kind.** Hung sessions, and card data left on the disk. It breaks P-engine-16 and P-sec-6.

**Trigger.** A program on steps names its directory `"store"`, as the manual's programs do, and later changes its working directory.

**How it showed.** A clean stop exited with 0, logged nothing, and left a card number in `log-0` of both copies, in 3 of 3 runs. With `WHAT=standby`, a standby that had logged `standing by` made a new folder `store` in its new directory. When the active program was killed, none of 20 terminals was answered in the 8 s that the script waits, and the standby logged nothing more, in 3 of 3 runs.

**Control.** Without the change, the card number is erased and the standby answers all 20.

**Cause.** By reading: `ServerOptions::directory` stays relative, and is looked up again by `Acquisition::follow` and `erase_after_stop` (`src/server/tenure.cpp`).

**Cure to try.** Make `directory` and `mirror` absolute when a Server is made and when `serve()` starts.

**Test.** The suite has none. The script `chdir_loses_the_store.py` shows it.

## BB4. A clean stop of Python's `serve()` drops what its workers have buffered

**Kind.** Lost data. It breaks P-lang-1, that Python has the contract of C++.

**Trigger.** `on_records` writes to an ordinary buffered file, which an `atexit` hook would close. The program gets SIGTERM.

**How it showed.** The program exited with 0, and the file had none of 20 approved payments, even after a further start and stop, in 3 of 3 runs. Such a program is itself at fault in a crash, since it releases records that it has not flushed. Here it loses them at every clean stop.

**Control.** The same handler under `Server.run()` books all 20.

**Cause.** By reading: A worker ends with `fflush(nullptr)` and `_exit()` (`Supervisor::start_worker`, `src/server/supervisor.cpp`). That flushes C's streams, but not Python's, and runs no `atexit` hook. A handler has no callback for the stop, and the text of `serve()` does not warn of this.

**Cure to try.** Give a worker a last callback, which the Python package uses to finish, and say that records must be flushed before they are released.

**Test.** The suite has none. The script `python_worker_exits_unflushed.py` shows it.

## BB6. Python's `Server.run()` fails on a thread once the main thread has finished

**Kind.** Other broken promise; nothing is lost. It breaks P-lang-1, and "a single loop for a thread of your own" in `docs/server.md`.

**Trigger.** A program starts its Server on an ordinary thread, and its main thread reaches the end of the script.

**How it showed.** It never listened, and exited with 0 after `RuntimeError: can't register atexit after shutdown`, in 3 of 3 runs on Python 3.11.

**Control.** If the main thread joins the other, the server answers.

**Cause.** By reading: `Server.run()` (`python/holdfast/server.py`) uses a `ThreadPoolExecutor`, which Python refuses once the main thread has ended.

**Cure to try.** Call the library directly when `run()` is not on the main thread.

**Test.** The suite has none. The script `python_server_on_a_thread.py` shows it.

## What held

`model_load.py` checks states, rows, due rows, records, closes and replies against a model, with values from empty to 1 MiB. It ran Python steps with roll-backs, `on_input` and `on_message`, twice with a store key.
It found nothing wrong in 163,311 requests of 3,864 sessions, through 80 kills, upgrades, takeovers and kills of the daemon.

`counter_load.py` checks every byte of numbered lines, with half-closes, through kills, stops, freezes and kills of the daemon. It found nothing wrong in these runs.

| Program | Lines | Faults |
|---|---|---|
| Bare Sessions in Python | 482,845 | 85 |
| Streams in Python, with several snapshots in flight, roll-backs and pauses | 405,216 | 89 |
| Plain Java steps on three threads, with a framing rule and roll-backs | 473,415 | 39 |
| The C++ echo example | 183,520 | 20 |
| The C++ counter on steps | 397,213 | 59 |

These held in one run of each form.

- Two Owners in one process, of one service or of two, resumed their Streams after kills and a table loss.
- Children from `multiprocessing` that outlived their parent did not disturb its successor, under steps or `serve()`.
- A serving process could call `dry_run()`, and could close its Steps and open them again.
- `unacknowledged()` was exact for messages of one byte, on accepted, outbound, plain and resumed sessions.

## Leads

- With a kill every 2 s for 16 s and then resets in the outage, closed steps listed all 16 replies as unacknowledged, although their terminals had read them up to 16 s and eight resumes earlier (one run).
  By the code, acknowledgments are saved at a checkpoint or a stop. The manual excuses "the last seconds before a crash", but a crash loop adds those up, and both example switches would reverse all such approvals.
- By reading, a handler that follows steps never tells anyone of the sends that the steps' peers had not acknowledged.
- By reading, the Java switch takes its references from `number()`, so several JVMs give the issuer the same ones. It also drops a stale row of a pending reversal with only a line on standard error.
- By reading, a Python handler under `serve()` has no way to `post()` a task.
- No program written in C was run, so the C interface was used only through Python and Java. The PostgreSQL gateway, both switches, the FIX acceptor and the Redis counter were read and not run. No load had TLS or disk faults.
