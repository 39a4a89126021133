# FR8. A refused purge has already removed the gateway's program

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A refused `apt-get purge holdfast` has already removed the reference gateway, so its next crash resets every session.
The gateway served on, and all 20 terminals were reset at its next crash.

**Cause.** Only the daemon's package refuses in its `prerm`, and apt removes the dependent packages first.

**To try.** Let the other packages refuse too, including the library's and Python's.

**Test.** [`field/refused_purge_removes_the_gateway.py`](../../tests/finds/field/refused_purge_removes_the_gateway.py) shows it, and is expected to fail.
