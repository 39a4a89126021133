# EN7. A bad release resets its sessions within seconds if its command line names its log

Status: open

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A release crashed on one kind of request, and was started with `--log FILE`. All three senders were reset within 2 s, although a rollback should have 15 minutes.

**Cause.** A start that seems to be of a mended program skips the pause, but its death still counts. A program that writes to a file among its arguments seems mended at every start.

**What was tried or rejected.** [A patch](../experiments/blame-by-time/README.md) was written, but only its logic was tested.

**Test.** Its cases in `tests/finds/` are expected failures.
