# AE6. An upstream's backlog loses its date when its link ends

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** 13 of 59,654 payments were declined although they had been answered in time. That was on an unreleased branch, and 0.5.0 shares two of its causes.

**Cause.** The messages of a link that had ended were no longer dated back, and the second allowed for a backlog could run out before the splice.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. The date stands until those messages are handled, whether or not the link lasts.

**Test.** `LateInput.ADateStandsUntilTheBacklogIsReadAndHandled`. The finder's load was not run again.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
