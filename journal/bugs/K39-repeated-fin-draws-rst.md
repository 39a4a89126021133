# K39. After a table loss, a repeated FIN draws a RST in place of the last ACK

Status: fixed

**Found by** the simulation, and again by an independent test of the whole system under load, by a model that
had not written it.

**How it shows.** At 20% loss and with three table losses, 59 and 72 of about 5,300 closes ended in a RST. All
data had been delivered.

**Cause.** `needs_tombstone` refills a finished session only if its record has both FINs. It lacks the peer's
if the application closed first.

**Fix.** Every finished record gets a tombstone, which takes a later FIN as it did before the table was lost. The simulation then found
that such a tombstone did not know the peer's window, so its SEQ could not pass a lost SND.WL1, and the peer kept its FIN back. It now takes
that window from the peer's probe (`simulation.refilled_tombstone_is_below_wl1`).

**Tests.** `test_a_repeated_fin_is_acknowledged_after_a_table_loss` in `tests/wire/test_close.py`. The simulation no longer excuses a RST
after a close by a table loss, and its `late_fin` endings fell from about 260 to 5 in a million.

**Cost.** A refill makes an entry, and sends a few ACKs, for each session that closed in this way within the last hold time.
