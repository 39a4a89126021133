# K39. After a table loss, a repeated FIN draws a RST in place of the last ACK

Status: open

**Found by** the simulation, and again by an independent test of the whole system under load, by a model that
had not written it.

**How it shows.** At 20% loss and with three table losses, 59 and 72 of about 5,300 closes ended in a RST. All
data had been delivered.

**Cause.** `needs_tombstone` refills a finished session only if its record has both FINs. It lacks the peer's
if the application closed first.

**To try.** Refill a tombstone for every finished record. A tombstone takes a later FIN already.

**Test.** `test_a_repeated_fin_is_acknowledged_after_a_table_loss` in `tests/known/test_endings.py`, which is
expected to fail.
