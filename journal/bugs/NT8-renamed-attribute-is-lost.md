# NT8. A renamed kept attribute is lost in silence

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a release that lacks a stored kept attribute serves on without it.
Totals of 300 were 0.

**Cause.** All attributes share one stored value, whose keys nobody checked.

**Fix.** A stored attribute that the release does not declare now stops it, as a field does. A key is often declared only at its first use, so each attribute is stored with the code that declared it (`Declarer`). A restart initializes that class and looks again.
If a method declared the key, the attribute passes while that class's code is unchanged.

**Wrong turn.** Demanding that all keys be declared before `bind()` would have stopped programs that follow the manual of 0.5.0.

**Limit.** Release 0.5.0 stored no declarer, so an undeclared attribute in its sessions draws only a warning. Each such session is stored again at its next step.

**Test.** `test_a_release_may_discard_a_stored_attribute_only_if_it_or_its_operator_says_so` and `test_an_attribute_whose_key_is_declared_at_its_first_use_outlives_a_crash` in `tests/java/test_netty_stored.py`.

**Cost.** Two short remarks in the store for each attribute. A release that changes a class whose method declares a key late must declare that key before `bind()`.
