# G6. After a change of `user`, the former user kept the records and the port

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found it. The
fenced process read the addresses and initial sequence numbers of the new user's sessions through its
descriptor, and could empty the file. A frozen one also kept its listener.

There was one file for each service's name, and a descriptor cannot be taken back. The daemon now notes
beside the file which user has had it, and after fencing that user's owners it copies the records to a
new file. It also closes that user's marked listeners on the service's ports. Both happen at a reload
and at a start.

`test_a_former_user_keeps_neither_the_records_nor_the_port` in `tests/daemon/test_security.py` shows it.
A change of user needs room for a second file until the former user's processes have gone. A change that
is made together with the upgrade from 0.3.0 is not noticed, since that release kept no such note.
