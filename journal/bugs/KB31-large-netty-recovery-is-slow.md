# KB31. The Netty switch and the PostgreSQL example resume too slowly

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** With 60,000 sessions, the Netty switch stalls for 10 to 13 s on a busy machine, and the PostgreSQL example also misses the required resume time.
At 0.4.0 the switch took 5 s.

**Cause.** It was not traced.

**To try.** Profile both recoveries on a quiet machine.

**Test.** There is none. It needs 60,000 sessions, and a quiet machine to tell the product's time from the load's.
