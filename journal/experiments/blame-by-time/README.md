# Blame by time

[The patch](blame-by-time.patch) is an unfinished cure for [EN7](../../bugs/EN7-blame-counts-deaths.md), EN10, EN11, EN12, EN17 and the wait that is left of EN14. It is not in the product.

The times of a suspect's deaths outlive the process, and only a death after 15 minutes resets its session. A sign of a mended program can only shorten a pause, and does so less each time.
The times follow the notes in the file `blame`, where 0.5.0 does not look. Larger notes would make an upgrade or a rollback clear the counts of deliveries and the time of the outage.

**What has been run.** The 16 cases of `blame_test.cpp` pass, built with `blame.cpp` alone. The simulation's new check fails the unpatched engine at seed 47.

**What is left.**

1. Add `std::span<BlameHistory> histories` after `notes` in `Engine::Start`. Pass it and `start.now` to `Blame` in `engine.cpp`. The engine does not build until then.
2. Run the simulation, its planted bugs, and those bugs' cases in `tests/finds/`.
3. Run and repeat the kernel tests that the patch changes, and have a second reader check them and the simulation's limit on crashes. They skip the 15 minutes by editing the file.
4. Describe the end of that file in `docs/store-format.md`.
