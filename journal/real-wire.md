# The real wire and the shard

## Problem
[The engine](engine.md) makes no system call, so something else must own the sockets. In release 0.4.0 that was `Link`, with about 100 methods in six files. It mixed sockets
with callbacks, blame, timers and the undo log, and it shared a `Context` of 29 fields with everything else.

## The design
`src/host` holds what touches the kernel and the filter. None of it knows a callback, a row, a timer or a strike.

| Part | Its one job |
|---|---|
| `Line` | One `StreamCore` on a polled socket: reading, dating input, writing, trimming, and its debt |
| `Judge` | Asking the version records whether loaded sessions are current |
| `Resumer` | The order and the pace of splices |
| `Acceptor`, `Upstreams` | Listening and dialling. Both only queue a session, which the engine then takes. |
| `Newcomers`, `Debts` | [The order of an address's connections](order-of-connections.md) |
| `Prober` | [Finding dead peers](full-workers.md) |
| `Wire` | The engine's port over all of those |
| `Shard` | The loop, the mailbox, fencing and the stop, with `Drainer` and `HealthReport` |

A start has to keep this order. The store is admitted, and its sessions are kept held, before the first write. All lines are judged before the application hears of any.
Debts are declared before the first splice, because a splice commits all stored input. The hold times run again only when every ticket has been presented.

## Decisions, and what lost

**The engine holds a line during its TLS handshake.** The plan was to offer a line only afterwards. But a handshake's bytes, like any others, may leave only once they
are durable, so the wire would have needed its own path into the batch. `is_established()` costs one test instead. It is set only if the read that finishes the handshake
leaves the session alive. At first it simply asked the TLS state, and `tests/tls/test_callbacks.py` then saw callbacks for a session whose first flight was forged.

**The wire decides when to splice.** The first port had `resume(lines)`, which the engine called every 250 ms. That would have put first replies, sibling workers and
hand-overs into the engine. Now the engine only hears that a line's phase has changed.

**The engine decides how much to read.** A first draft metered reads in the wire. The budget also counts records, states and callbacks' output, which only the engine sees.

**One read buffer is lent to one line at a time.** A message that is handled before the next read is never copied, as before. Since the engine may read again first,
`ReadBuffer` makes the last borrower keep what is left, ahead of any read or save.

**The poller finds a watcher by its descriptor.** It used to keep a pointer in epoll. A step's thread can now close a socket between the return of `epoll_pwait2` and the
loop's taking the lock, and a table makes that event harmless.

**Reading has no state for "answered since its resume".** A line that sends while first replies have priority goes on a list, and is not readable until the list is emptied.

## For lazy recovery and parallel splices
- The engine serves a `held` line like an `open` one, except that its stored timer waits. So a lazy resume is only another order in `Resumer`.
- `Resumer::splice()` is the one place that blocks. It needs `Line::request()` before and `Line::resumed()` after, and `Owner::resume()` is safe from any thread. A line
  that ends or confirms a batch in between must be looked at again, which cannot happen today.
- `Wire::start_serving()` ends the prolonged hold, so sessions that stay unspliced need another rule for that.
- `Wire::load()` builds a `Line` for every stored session, and `Resumer::begin()` judges them all, before the first splice.

## The cost
No quiet machine was available, so this is not settled. At a quarter of the main job's steady load, with a load average of 60 to 72 on 32 cores, the gateway's processes used
these cores in three alternating runs. The second row also pays for the store's mirror, and the rates varied from 11,000 to 14,500 requests a second in both.

| | User | System |
|---|---|---|
| Release 0.4.0 | 0.07, 0.10, 0.10 | 0.22, 0.25, 0.27 |
| The engine on this wire | 0.12, 0.12, 0.19 | 0.31, 0.30, 0.39 |

A profile showed no function of the engine or the wire above 0.8% of the samples. The largest are those that first touch a session, which is now three objects in two hash tables.
