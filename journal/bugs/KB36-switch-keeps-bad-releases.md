# KB36. `gateway-switch` keeps some bad releases

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** `gateway-switch` keeps a release that closes every session or throws for new connections, and `verify` passes when it cannot judge replies after a daemon's restart.
Once it also kept a release that went on crashing, which OP11 may explain.

**Cause.** The judge lists known failures, and calls everything else well.

**Fix.** There are two new pieces of evidence.

- The library counts the sessions whose output it ends before their input. `verify` holds that count against the usual one, both by the request and by the second, since some services close after each reply and others after a time.
  A count of sessions would not do, because terminals dial again. A library of 0.5.0 gives no count, so a flag says whose zero means something.
- The daemon keeps an outline of each service's last hour beside its socket, every 30 s and when it stops. Its successor so has usual figures. Failing wherever it has none was the other choice, and would take back every sound release of a quiet service.

A release that throws for new connections has its events set aside or its sessions reset, and `verify` fails for either beyond two.

**Test.** Both cases of `tests/daemon/test_verdicts.py` failed before. `ClosesAreHeldAgainstTheUsualOnes` in `tests/daemon/verdict_test.cpp` has the tolerances.

**Cost.** A burst of closes that a sound gateway makes just after a switch, as at the end of a day, fails `verify`. With no traffic before the moment, it still only notes that it could not judge.
