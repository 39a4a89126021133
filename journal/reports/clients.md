# The bindings, Streams, TLS and the examples (7e9811e)

Each script failed in all of three runs, unless another count is given, and passed with `CONTROL=1`. Causes are from reading, and no cure
has been built. B3, B4, B7 to B9 and B13 to B16 follow leads of earlier reports.

## Acknowledged input lost, or money left wrong

### B1. In Python, an exception just outside the handler counts as a success, and the message is acknowledged and dropped
There are two triggers. (a) A program on `serve()` has a signal handler that raises, such as a SIGHUP that reloads a missing file. The idle
worker gets that signal. Its next message is acknowledged and never reaches `on_message`, the session stays open, and the message after it is
answered. That befell 7, 6 and 9 of 10 messages, and the other sessions were reset. With `sys.exit()` in the signal's handler it was 8 of 10 (one run).
(b) With no signal, a program on `Server.run()` has a limit on its address space and gets a message of 15 MB. It was dropped in the same way at 4, 6
and 4 of seven limits, which left 41 to 49 MiB to spare. With less the process ended, and with more the message was handled.
- **Promise:** a Python exception is a failure and never a success. Input is acknowledged only together with its callback's effects.
- **Cause:** `_guarded` in `python/holdfast/server.py` does not cover the whole callback. A pending signal's handler runs at the entry of `_on_message`, and `Frame.of` copies
  the message before the guard. ctypes ignores an exception from there and returns an unset value, which the C interface takes for success unless it is negative.
  The other callbacks have the same gap. The same ctypes behaviour is behind C4, whose cures concern only the framing function.
- **Cure:** do not rely on the value that ctypes returns. Let the callback report success by an explicit call, or through a result that is preset to failure. Also run the callbacks
  of `serve()` away from the main thread, as `Server.run()` does.
- **Scripts:** `python_signal_drops_message.py`, `python_memory_drops_message.py`

### B2. Java's `reply()` returns true for a reply that is neither sent nor listed
A terminal resets while its payment's step is out, and the step then calls `reply()`. It returned true 10 times of 10, and no CLOSED step listed the approval,
so a switch would not reverse it. The same program in Python listed all 10.
- **Promise:** steps have the same contract in Java, and a committed message is either acknowledged by the peer or listed in the closed step.
- **Cause:** `Step.reply` in `Step.java` calls `send()`, ignores its false result, and commits. The C and C++ `reply` always queue the message, so that it is listed.
- **Cure:** call `holdfast_step_reply` from Java.
- **Script:** `java_reply_not_listed.py`

### B3. After an upgrade that changes the issuer's address, the example switch leaves payments charged and declined
Twenty payments await their answers when the unchanged ISO 8583 `Switch` is upgraded with a new issuer address. The daemon's configuration lists both addresses.
The old issuer approves them in time. Its link is reset, all 20 terminals get code 68, and all 20 reversals go to the new issuer, which never saw the payments.
- **Promise:** an upgrade costs only a stall, and `upstream()` tells an upstream's steps from a terminal's.
- **Cause:** `StepHandler::describe` gives no index to a stored outbound connection whose address has left `upstreams`, so its steps look like a terminal's. The example resets
  a terminal that sends an 0210. A program that answers terminals would send those answers to the old issuer.
- **Cure:** refuse such a start while the store has that link, or mark the link's steps as outbound. Merely closing the link would leave these 20 payments as they are.
- **Script:** `old_issuer_link.py`

## Every session stops

### B4. Four unknown messages, long after a restart, stop the Netty switch at every start
Fifteen seconds after an upgrade of the unchanged `NettySwitch`, four of 50 quiet terminals send an 0800. The switch exits **with status 0**. It did so again at each start, three times in 15 s
(two runs), as the four messages come again. In a third run it was not started again, as a supervisor that restarts only on failure would not, and all 50 sessions were reset when the hold time ended.
Without the upgrade, only the four are reset. In the FIX acceptor, four market orders sent 10 s after a restart ended the worker seven times in 15 s, and those four were neither answered nor reset.
By the code, the cycle ends once enough other messages succeed within one life of the process.
- **Promise:** a callback that throws costs its own session. The guard against a bad release applies "soon after a start" (docs/server.md; docs/java.md gives no time).
- **Cause:** neither `Probation.java` nor `probation.cpp` has a time limit, and both judge a release that has run soundly for as long as one likes. `NettySwitch.main` returns normally when the server channel fails.
- **Cure:** count these failures across starts and reset the sessions after a hold time, and make the example exit with a failure.
- **Scripts:** `netty_switch_stays_down.py` (`FULL=1` for the loss), `fix_stays_down.py`

### B10. After a reboot with a new address, the PostgreSQL example never dials its upstream
The host comes back with another address, and the gateway is started on it. A new terminal's payment is acknowledged, and is never forwarded or answered. One run waited 80 s.
The old sessions' rows stay in the table.
- **Promise:** terminals, postings and ledger agree, and a session does not hang.
- **Cause:** the link's row is judged `foreign_ticket`, which does not end a session. `Relay::add` has already made it the link, so `has_link()` stays true. O4 is the like mistake in the server layer, but this code is the example's own.
- **Cure:** give up the link when its row is foreign, answer its payments with code 68, and dial.
- **Script:** `pg_address_changed.py`

## Some sessions lost or hung

### B5. One kill resets a Stream that several threads have looked at
A Stream's messages are handled on a pool of 16 threads, one thread at a time, and the loop's thread takes the snapshots. A terminal has sent 20 segments of a long message when the idle gateway
is killed once. The session is reset as `crashes_application`. So it is with a new thread for each event (one run).
- **Promise:** a session survives a crash. Only a message that *keeps* crashing the process costs its session, and a Stream may be used from any one thread at a time.
- **Cause:** `suspect()` in `src/client/suspect.cpp` adds a strike in advance for each thread that calls `input()`, and only that thread's next call takes it back. Twelve threads that have gone idle, or have ended, make twelve strikes.
- **Cure:** keep one mark for each Stream, which its `snapshot()` or `pump()` clears from any thread, and count at most one strike for a death.
- **Script:** `pool_convicts_stream.py` (`HOW=threads`)

### B6. In Python, a signal handler that raises during `next()` loses a step, and its connection hangs
The program catches an exception from its SIGHUP handler around its loop, and carries on. Each terminal sends a message 20 ms after such a signal. Nine of 10 were acknowledged and never answered, nor were their next messages.
- **Promise:** a step that is dropped comes again.
- **Cause:** `Steps._wait` stays in the library for up to 0.1 s. The signal's handler runs as soon as that call returns a step, and before a `Step` object owns it. Nothing rolls it back.
- **Cure:** receive the pointer into an object whose finalizer rolls back, or roll back `out[0]` in an `except` clause. By reading, `commit()` and `reply()` have a shorter gap of the same kind.
- **Script:** `python_signal_leaks_step.py`

### B9. With no fault, the PostgreSQL example acknowledges a request and never forwards it
In one turn a terminal gets five replies of 60 kB, and its next request arrives. A lock held for about 0.3 s brings the two together. Three of eight such requests were acknowledged and not forwarded (one run waited 6 s for each).
The socket must take all the replies in one write. Those runs used Reno with a large initial window. Reno alone gave two of eight, and BBR none (one run each).
- **Promise:** the example answers every payment, and a session does not hang.
- **Cause:** `Relay::serve_terminal` returns when `room()` is zero, and counts on a write event. If that turn's `confirm()` writes everything, the kernel owes none.
- **Cure:** wake a terminal that was passed over once its `room()` is above zero after the confirmation. Better, let a Stream give an event whenever `room()` rises from zero.
- **Script:** `pg_request_passed_over.py`

### B11. After three kills, one paused Netty channel blocks the messages of other channels
Six channels are paused with `setAutoRead(false)`, and a message waits for each. The idle gateway is killed three times, and then three channels are unpaused. None of them was answered. After two kills all three were.
After twelve kills, one paused session was reset, although no handler had seen its message (two runs).
- **Promise:** no step waits for another, and only a session that keeps crashing the process is reset.
- **Cause:** `HoldfastChannel.unread` holds a step that has been given out, so each kill counts against it. Steps with three deaths are given out singly, and the one that is out belongs to a paused channel.
- **Cure:** let Java pause a connection in the queue, or hand back a paused channel's step without counting it as out.
- **Script:** `netty_paused_channel.py` (`KILLS=12`)

### B12. The manual's `pool.execute(CurrentStep.carry(task))` never ends its step if the pool is full
A bounded pool throws `RejectedExecutionException`. If no handler takes it, the session is reset but gets no CLOSED step (0 of 8), so nothing unacknowledged would be reversed. If the handler catches it and writes "busy", the
terminal gets nothing (8 of 8).
- **Promise:** an exception that no handler takes undoes the step. What a handler writes is sent, and every connection has a last, closed step.
- **Cause:** `carry()` takes its hold at once, and only running the task gives it up. `Scope.submit` deals with a refusal, but the public calls offer no way to.
- **Cure:** add `CurrentStep.execute(pool, task)` and teach that in the manual, and roll a failed scope back without waiting for tasks that have not begun.
- **Script:** `netty_rejected_task.py` (`CASE=busy`)

### B8. On Steps, with one thread, payments reach the upstream before its sign-on
The upstream's opened step sends a sign-on, and terminals' messages go to `steps.upstream(0)`. A payment came first on 19, 20 and 20 of 20 new connections. J5 is the same symptom in Netty, and its cure there would not reach the other languages.
- **Promise:** `opened` is a connection's first step. The documents do not say that `upstream()` may name a connection earlier.
- **Cause:** `StepQueue::upstream` does not test `known`. **Cure:** return zero until the opened step is committed.
- **Script:** `payment_before_sign_on.py`

## Security

### B7. A TLS client accepts a server's IP address from a common name, a dNSName or a URI
An intermediate authority's name constraints permit only 198.19.0.0/16. It signs certificates that have the text `198.18.0.2` in each of those three places. The gateway accepted all three from the upstream at that address and sent it
application data. `openssl verify -verify_ip` refuses them, and the gateway refuses the same address as an iPAddress.
- **Promise:** a client always verifies its server. RFC 9525 matches an address only against an iPAddress entry.
- **Cause:** s2n-tls gives `is_address` (`src/tls/s2n/handshake.cpp`) each name as text, without its type. The constraints on addresses apply only to iPAddress entries.
- **Cure:** after the handshake, check the peer's certificate with `X509_check_ip`.
- **Script:** `tls_address_from_name.py`

## Small ones
- **B13.** The Redis counter exits when a client connects and it has no descriptor left, as `accept()` raises. It served its sessions again after a restart. Cure: catch the error and stop accepting for a while. `counter_out_of_files.py`
- **B14.** An `on_log` that calls `steps.upstream()` hangs the whole server once a step has been rolled back eight times, because that line is logged under the queue's lock. `Steps` is promised to be safe from any thread. Cure: log after unlocking. `on_log_hangs.py`
- **B15.** A bad TLS record in the same segment as the client's Finished gives `on_close` with no `on_open` (5 of 5). `Link::greet` skips a link that is ending, and `take_turn` tests only `handshaking()`. Cure: remember whether it was greeted. `tls_close_without_open.py`
- **B16.** From a `StepExecutorGroup`, two writes and one flush are two messages in the CLOSED step's list (5 of 5), against "all that is flushed together is one message". Each write is a task, and `Scope.run` flushes after each. Cure: flush unflushed writes only at the step's end. `group_flush_split.py`
- **B17.** Python drops work in silence in two more ways. A `with steps.begin()` block that loses a race for a row ends normally with no effect, and never comes again; `__exit__` should raise. An `async def on_message` is accepted, and each message is acknowledged without being handled; it should be refused. `python_small.py` (`CASE=async`)

## Tried, and held
- `load.py` runs bare Sessions with versions, both through `read()` and `write()` and on the descriptor itself, and Streams inside TLS 1.2 and 1.3 with roll-backs, pauses and late confirmations. 53,000 replies through 97 faults
  (kills, table losses, both at once, daemon kills, freezes and packet loss) were exact, and none hung. Six TLS handshakes were reset as unfinished. Sixteen bare Sessions were reset before their first reply, in runs with table losses; they were not traced, and K41 would explain them.
- Two Owners of one service in one process resumed all 20 sessions, although the first Owner judges the rows of both (`held_two_owners.py`, one run).
- The ISO 8583 switch reversed none of 20 approvals that were 20 s old, after resets in an outage or after a reboot (`held_old_approvals.py`, one run each).
- B1's signal lost no record when it came before `on_records` (two runs). A Python program with daemon threads waiting in `next()` exits cleanly.

## Leads
All are from reading.
- B1's unset value is also taken as the count that `on_input` consumed and `on_records` released, and as the success of `on_timer` and `on_due`. A signal that the supervisor got stays pending in each worker that it forks later.
- A Netty channel that another channel's step closed, in a step that then rolls back, is rebuilt only at its next use. Until then it has no timers and is in no group.
- `HoldfastServerChannel.channel()` builds a stored upstream that can no longer send with the index -1, like a terminal.
- `ServerBootstrap.bind(port)` listens on IPv4 alone, where Netty's own channel takes IPv6 too.
- Python's `Stream.set_option`, `socket_options` and `serve(workers=...)` wrap numbers that do not fit 32 bits.
- The Redis counter dies of a locked database while a Stream is under suspicion, so twelve starts should reset an innocent client.
- The PostgreSQL example's `--take-over` finds a frozen predecessor by `application_name`, which the server cuts to 63 bytes of ASCII.
- Not tried: `commit_with_reply`, a load on the C interface without Python, and early data from a client that holds a ticket of an earlier TLS server.
