# TD1. A TCP back end dates a fetched request too late, and can send it twice

Status: fixed

**Found by** a reading of the code, a few minutes after the back ends began to work beside the library's loop. No release had it, and no run showed it.

**Cause.** A step's `age()` is fixed when `next()` gives it out, and the back end subtracted it from a time that it read later, when it collected the step. That gap is up to 0.1 s in a recovery, and any length in a pause.
A request that came just before the log of sent requests lost its memory could so seem to have come after, and be sent again as not in doubt. HTTP's `Holdfast-Age-Ms` was too small by the same gap.

**Fix.** `Counter::fetch()` reads the clock before `next()`, and each step carries its arrival. That errs towards doubt.

**Test.** There is none that fails without the fix, which needs a void log and a pause between two calls. The back ends' tests pass with it.
