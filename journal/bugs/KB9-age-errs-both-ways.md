# KB9. An input's age can be too low or too high

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** An input's age omits its wait in the peer's buffer, and is too high just after a restart, so refusing by age errs both ways.

**Cause.** The host sees only when input arrives, and a withheld ACK or a zero window keeps input with its sender.

**To try.** Give both bounds, from the time since which the filter may have kept the peer waiting.

**Considered.** The filter now has that time, but asks a peer only while something waits. A peer without timestamps can therefore keep a backlog open for 30 s, and its next fresh request would count as old as the outage. So ages do not use it yet.

**Test.** There is none.
