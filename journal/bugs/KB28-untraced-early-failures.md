# KB28. Some connections in fault runs failed for no known reason

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** In fault runs, 6 to 27 connections failed before their first reply, and five terminals with keep-alives died in a 2.8 s loss of route.

**Cause.** Neither was traced.

**To try.** Classify each from a capture.

**Test.** There is none. The runs left no capture, so no trigger is known.
