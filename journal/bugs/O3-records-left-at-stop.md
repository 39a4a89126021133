# O3. A clean stop never offered the records of its last batches

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written the code.

**How it showed.** The procedures for going back to 0.2.0, or to a plain gateway, lost 1 to 11 answered payments in 17 of 25
stops.

**Cause.** `Loop::wind_down` released its last batches to the peers, and never read their records.

**Fix.** It offers them for up to 0.1 s, writes one more batch with the cursor and whatever `on_records` did, and logs how many
records stay.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_a_stop_offers_the_records_of_its_last_batches`.

**Cost.** A stop with records takes one more sync, and up to 0.1 s more if the back end does not take them. A standby waits that
long.
