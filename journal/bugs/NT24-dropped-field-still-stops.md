# NT24. `Declare.dropped()` does not drop a field that cannot be loaded

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a release that declares a kept field dropped still stops if that field's class has changed.
That was so for a missing enum constant, a new `serialVersionUID`, and an attribute whose class had gone.

**Cause.** By reading, `Stored.read` forgives only `ClassNotFoundException`, and knows no attribute's name.

**To try.** Store attributes by name, and compare the stored names with the claimed ones before loading.

**What is unsound.** A separate stream for each value would split fields that share an object.

**Test.** [`netty/dropped_field_still_stops.py`](../../tests/finds/netty/dropped_field_still_stops.py) shows it, and is expected to fail.
