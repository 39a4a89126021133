# NT24. `Declare.dropped()` does not drop a field that cannot be loaded

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a release that declares a kept field dropped still stops if that field's class has changed.
That was so for a missing enum constant, a new `serialVersionUID`, and an attribute whose class had gone.

**Cause.** Java reads on after a class that has gone, but not after one that does not fit. All attributes were also one value, so one bad one spoiled the rest.

**Fix.** `Stored` reads the stream again, and takes a class that did not fit for gone. Each attribute is also named in the remarks that follow the values, where it can be read alone.

**Wrong turn.** A separate stream for each value would split fields that share an object.

**Limits.** The release still stops if a field that it keeps needs the same class, or if 0.5.0 stored the attribute and no step has stored it since.

**Test.** The rule `dropped` in `tests/java/test_netty_stored.py`. The script has the attribute.

**Cost.** None.
