# OP8. `holdfast store settle` wrote as root through the gateway user's link

Status: fixed

**Found by** an independent test of the operator's commands, by a model that had not written them.

**How it showed.** The gateway's user replaced `lease` with a symbolic link to a file of root's. Settling a message made that file grow from 32 to 4,352 bytes.

**Cause.** The command guarded the file that it creates, but followed a link in place of the lease or of the store's folder.

**Fix.** While it settles, root has only the file access of the folder's owner, or of the link's if the folder is one. No lease is opened through a link.

**What lost.** Becoming that user for the whole command would fail for a container's volume, whose parents only root may enter. So root still reads a store as
itself.

**Tests.** `test_root_settles_nothing_through_a_link_of_the_stores_user` in `tests/journal/test_store_command.py`.

**Cost.** Settling fails in a store whose files belong to root and whose folder does not.
