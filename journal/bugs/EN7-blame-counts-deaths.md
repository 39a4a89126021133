# EN7. A bad release resets its sessions within seconds if its command line names its log

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A release crashed on one kind of request, and was started with `--log FILE`. All three senders were reset within 2 s, although a rollback should have 15 minutes.

**Cause.** A start that seems to be of a mended program skips the pause, but its death still counts. A program that writes to a file among its arguments seems mended at every start.

The mistake is wider than that. One count of deaths decided guilt, the pause and the reset, and the pause lived in the process. So each wrong guess about the last death either reset a session early or looped.

**Fix.** The times of a suspect's deaths outlive the process, and only a death after 15 minutes of guilt resets its session. A sign of a mended program can only shorten a pause, and does so less each time that it was wrong.
A suspect runs alone until it commits, and its wait to be alone grows with each death. The times follow the notes in the file `blame`, where 0.5.0 does not look.

**What was tried or rejected.** Larger notes would have made an upgrade or a rollback clear the counts of deliveries and the time of the outage.
The first version took any orderly end for an operator's stop if the steps that were out had only one strike. In a database outage, each terminal's first exception then gave the earliest suspect another try, and each of those doubled its wait for a try with evidence.
One terminal of ten waited a minute after the database was back, in 6 of 8 runs of [KB23](KB23-uncaught-exception-counts-as-a-crash.md)'s script and its control. I first blamed a success that came before the step was set aside, and remembering successes cured nothing.
Now an orderly end is an operator's only if nothing was out, and only tries that had evidence delay the next such try.

**Tests.** `tests/engine/blame_test.cpp`, and the simulation's check "hasty reset", which fails the old engine at seed 47. The scripts of EN7, EN10, EN11, EN12, EN14 and EN17 held in one run each.
Three kernel tests and a helper of `test_blame.py` asserted the early reset. They now show that there is none, and then skip the 15 minutes by editing the file. The simulation's limit on crashes allows one more for each start that may be of a mended program.

**Cost.** A wrong sign costs a few more crashes: 11 in the 15 s of this bug's script, and 36 in 23 s for ten senders in EN17's. In EN11's script another terminal waited up to 24 s for a suspect to be alone.
