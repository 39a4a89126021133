# AK4. After a power failure, a last batch that only the mirror had was ignored

Status: fixed

**Found by** reading the code of a cold start.

**How it showed.** A power failure left both leases without the note of the last batch, and the directory's copy also lost that batch's header. The start served
without the batch, although it had been acknowledged and the mirror had it whole.

**Cause.** An opening did not look beyond its own last batch in the mirror if a `Follower` had read the store, since no standby outlives a power failure. But
every server reads its store with a `Follower`.

**Fix.** It always looks. It ignores a further batch only if the marks of this boot show that its own copy has all that was acknowledged.

**What lost.** An earlier cure trusted any mark. The daemon saves the marks across a reboot, and those may lag.

**Tests.** `Repair.KeepsALastBatchWhoseHeaderOnlyOneCopyHas`, which failed without the fix.

**Cost.** A plain server that is killed between the two copies' writes recovers both at its next start.
