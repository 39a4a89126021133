# BM2. A copied message shared a transient part with its writer

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A step wrote a payment, changed the card in its transient field, and wrote it again. The issuer got the second card twice. No release had this.

**Cause.** The copy shared whatever such a field held and could not be serialized.

**Fix.** A `ByteBuffer` is copied. Anything else is watched until the encoder runs, and a change of it resets the writer's session (`SharedParts`). Volatile fields and the JDK's concurrent classes are left out, since they mark a service.

**Test.** The rule `copies` in `tests/java/test_netty_stored.py`.

**Cost.** A service in such a field whose plain fields change during the step resets the session too.

**Since then.** A message that cannot be copied whole is now refused. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
