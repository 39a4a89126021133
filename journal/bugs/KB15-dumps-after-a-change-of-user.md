# KB15. A program that gave up root could dump its secrets

Status: fixed

**Found by** a reading of the code, by a model that had not written it.

**How it showed.** A process that had loaded TLS and then changed its user stayed dumpable where `fs.suid_dumpable` is set.

**Cause.** The kernel sets the flag anew at a change of user or group, and Holdfast cleared it only once.

**Fix.** It is cleared again at the first use of a key or a new `Tls` under other ids, as when a store or a Stream is opened.

**Test.** `test_dumps_are_stopped_again_after_a_change_of_user` in `tests/tls/test_python.py` failed before. It sets the flag itself, since the
setting is the whole host's.

**Cost.** Two system calls for each Stream with a key.
