# The changes to the engine and to the order of time-outs since 5c613f5

This is an independent test of those changes, by a model that had not written them. It covers d6a27bf2 to 97e0adaf. By then `src/protocol` had not changed, and `src/order` only in `PeerBacklog`. The causes below come from reading, and no fix was tried.

## Finds

All four are regressions, and each control passed its one run.

| ID | What happens | Runs | At 5c613f5 |
|---|---|---|---|
| BF1 | If a payment's callback and `on_close` both throw, the payment is carried out at the next start, after its reversal. | 4 of 4 | 0 of 2 |
| BF2 | After a restart, `pause_input(false)` no longer offers an acknowledged request, which leaves no row. | 3 of 3 | 0 of 2 |
| BF3 | Sessions whose `on_close` throws keep their input outside `max_memory`, also across a restart. | 2 of 2 | 0 of 1 |
| BF4 | With a busy upstream and a callback of 0.3 s each second, a timer of 2 s takes from 8 s to over 62 s. | 5 of 5 | 4.3 s, twice |

## What else was run

Four runs of the ledger load had 500 or 600 terminals, two with handlers and two with steps. Together they made 52,237 requests, and changed between 5c613f5 and the new library 16 times, among kills and resets of the issuer. The checker reported no lost or repeated request. Only one run was wholly clean:

- Both runs that upgraded the daemon had one time-out that overtook an answer during that upgrade. That matches the known LG4, but was not compared with 5c613f5 alone.
- One handlers' run reported the new rows of undelivered output (KB2) 11 times. Three requests from that moment were still in the store after a clean stop, presumably in those rows. So such rows can keep card data until a person settles them, and the load's checker must learn of them.
- In that run a new link to the issuer was reset before its sign-on, when a crash met the issuer's reset. That is untraced.
- All four showed the known AD7.

These held, in one run each:

- The load of endings had 1,500 connections and 27 restarts, with nothing wrong.
- The scripts of EN4, EN5, EN6 and EN9 pass.
- A terminal can dial again from its old port while its earlier close keeps throwing, also across kills.
- Output that the issuer had answered left no rows after a reset, a FIN, or a reset during a kill.
- An unacknowledged send of 100 MB became a row, and the store opened again.

KB2 has a cost that its account lacks. A link that ends with a million unacknowledged sends stalls its store for 1.4 s, and with three million for 5.2 s. 5c613f5 did not stall with three million.

## Second reading of the changed tests

| File | Verdict |
|---|---|
| `engine/checker.cpp`, `checker.hpp` | They are stricter on loss, since a message acknowledged before a close now needs a step or a row. They now allow a row for any message that a close cut off, which the new rule needs. |
| `engine/schedule.cpp`, a read error in `due()` | It is as strict, since the same window of time applies. |
| `engine/schedule.cpp`, `UnfitRelease` | It is eased with cause: the manual promises that verdict, and `gave_up()` checks it. That check counts every stored session that threw, whatever the callback or its time, so it is looser than the engine's rule. |
| `engine/schedule.cpp`, an error in `kill()` | It is slightly eased. Any `EIO` in that turn passes, without proof that the doomed disk caused it. That is acceptable, but no seed covers it. |
| `engine/CMakeLists.txt`, `planted_bugs.cmake`, `journal.hpp` | They are as strict. The changes are to linking and an interface, and no schedule or planted bug is gone. |
| `steps/test_endings.py` | It is stricter: the waiting message must still not run, and must now be a row. |
| `steps/handler.py`, `steps/test_handlers.py`, `order/peer_backlog_test.cpp` | They only gained lines. `NeitherDoesAServerThatIsAlwaysLate` is unchanged, and BF4 is a case of its title that needs a test. |

Nothing under `tests/protocol` or `tests/simulation` had changed.

## Leads

- Syncs of over 0.25 s should trigger BF4 too.
- A throwing `on_open` followed by a throwing `on_close` should behave like BF1.
- Closes that keep throwing count as set aside, so they may make `verify` fail and `gateway-switch` revert a sound release.
- A program whose `on_close` throws for health checks was sound at 5c613f5, and now fills its worker. KB3 admits that, and those who upgrade need a warning.
- Nothing here used TLS, a drain or a reboot.
