# Searching for tests that fail by chance

## Problem
One commit passed the gate and then failed it, because of [a slow drop-state](the-gate.md#tests-that-raced). We looked for other tests that could do the same.

The code was that of [the front and the speed work](experiments/front-and-speed/README.md).

## What was run
The kernel tests of `namespaces` and `ordinary` ran beside other work, mostly at a load of 30 to 130 on 32 cores. A throw-away plugin added the delays. Only files that ran to their end are counted.

| Code | Conditions | Cases as expected |
|---|---|---|
| 88142b6b | AddressSanitizer, with the newest files repeated | 1,516 |
| 88142b6b | The files that the sanitizers leave out | 727 |
| 88142b6b | A pause of 3 to 150 ms before one line in five of the test | 1,131 |
| 88142b6b | The same, and 1 to 2.5 s around `ip` commands and the daemon's restarts | 530 |
| Later commits, up to d39d1d5c | The release build | 1,622 |
| Later commits | AddressSanitizer | 287 |
| Later commits | ThreadSanitizer | 150 |

None of them failed by chance, so no test was changed. A reading of the newest tests and of the strict expected failures found no race either.

| New test | Passes |
|---|---|
| `test_a_row_waits_for_an_answer_that_a_slow_sync_kept_back` | 25 of each case |
| `test_so_is_every_keep_alive` | 27 |
| `test_a_standby_makes_no_new_stores_in_place_of_those_that_it_followed` | 45, on one core |
| `Surveys.*` | 12 of each case under ThreadSanitizer, and 7 under AddressSanitizer |

## What this does not show
No failure in about 6,000 cases puts the mean rate below 1 in 2,000, with 95% confidence. The gate needs 1 in 23,000. Most cases ran only a few times, and several passes took only each test's first parameters.
No group ran whole, since a case that makes namespaces could take a minute on that machine. The timed, heavy, soak, guest, logic and package tests were not run, nor was `daemon.test_moves`.
A race that needs a quiet machine would have stayed hidden.

## Failures in other runs
- `test_every_session_survives[reboot]` lost 20 terminals at a load of 120. The rig took 7.4 s over the reboot, and the drill puts every loss down to a time-out while the host was down. [K67](bugs/K67-tests-that-fail-under-load.md) has the same for the soak.
- `test_upgrade_resize_and_downgrade` gave a command at a fixed time, 12 s after the daemon's restart, and at a load of 120 no daemon answered. No session was lost. Threads woke up to 1.15 s late in that run, against 0.07 s in the gate, so overload is the likely cause.
- `test_the_upgrade_from_0_3_0` allows 1 s between a command and the daemon's restart, and lost that race in the same run. It also lost three sessions, which is [AQ1](bugs/AQ1-three-downloads-reset-under-overload.md).

## Wrong turns
These failures came from the way in which I ran the tests:

- Files with the label `nosan` ran against the AddressSanitizer build, where many fail.
- A shell starts a background job with SIGINT ignored, and the server in `test_an_interrupt_while_the_framing_function_runs_costs_no_session` inherited that. With the signal restored, it passed 9 of 9 runs.
- One test of an upgrade ran before the earlier release had been built.
