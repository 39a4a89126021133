# BE5. A program that gave up root refuses every handshake once its unchanged authorities are installed again and a worker crashes

Status: partly fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** regression; no new terminal is served until a restart. It follows from a documented choice. 5c613f5 does not have it.

**Promise.** P-engine-17. docs/tls.md and `src/tls/files.hpp` allow for a program that gives up root after it has made its `Tls`.

**Trigger.** the file of authorities is root's, with mode 600. A deployment installs the same bytes again. Later a worker is killed.

**How it showed.** 0 of 10 new terminals are served, with "Permission denied. Every handshake is refused until a restart" (3 of 3). 5c613f5 serves 10 of 10 (3 of 3).

**Control.** if the file is left alone, 10 of 10 are served (3 of 3).

**Cause, by reading.** `Files::renew` takes a new inode or time for a change, and `Renewal::of` treats a file that this user could never read as a damaged one.

**Fix.** A process of root's keeps the file of authorities open if not everyone may read it, and reads a change through that descriptor. So a file that is rewritten, touched or appended to is taken, with its new revocations.
`test_a_program_that_gave_up_root_admits_no_newly_revoked_client` in `tests/tls/test_python.py` failed before. The cost is one open file for each such `Tls`.

**What is left.** `install` and a rename put another file under the name, which only a privileged process could open. A process that cannot read the new file cannot tell the same bytes from a new revocation. Keeping the old authorities would let a standby admit a revoked terminal, which was TL18. The size is no evidence,
since one list can replace another. So the refusal is the safe answer, and the manual says that the serving user must be able to read a replacement, which has no secret.

**Script.** `unreadable_authorities_refuse_all.py`.
