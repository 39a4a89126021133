# NT25. A Netty release that adds a kept field cannot be rolled back

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** A Netty release that adds a kept field cannot be rolled back once a session has stored it.
One terminal had connected under the bad release, so the old one stopped too, and none of ten sessions was served.

**Cause.** Loading stops at a field that no handler claims, and no release can name the fields of a later one.

**Fix.** The operator can name them, in the system property `holdfast.dropped`. The refusal gives the very setting to add. The script had no such step, since there was none to take, and now follows that message.

**Wrong turns.** Carrying unknown fields along lets a rename pass in silence, and a later upgrade would load stale values. Dropping them unasked loses state that only a person can call worthless.

**Test.** `test_an_operator_can_roll_back_a_release_that_has_added_a_field` in `tests/java/test_netty_stored.py`.

**Cost.** Such a rollback takes one setting, and discards the values of the new field.
