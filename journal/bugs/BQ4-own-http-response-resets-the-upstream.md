# BQ4. In Netty, an HTTP response of the program's own subclass reset the upstream

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** The upstream's step wrote a subclass of `DefaultFullHttpResponse` with no field to a terminal. The issuer's link was reset at each answer. No release had this.

**Cause.** The fix of BM3 refused every holder whose inherited `copy()` gives the base class.

**Fix.** That copy is moved into an object of the message's own class, along with what the subclass adds. Only a subclass that adds a mutable object is still refused, and the manual says so.

**Test.** The rule `copies` in `tests/java/test_netty_stored.py`. It expected the refusal of a subclass with no field, and now expects its copy, and the refusal of one with a list. The copy was seen to be refused when the fix was taken out.

**Cost.** None.
