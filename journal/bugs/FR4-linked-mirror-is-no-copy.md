# FR4. A mirror that was hard-linked to its store passed for a second copy

Status: fixed

**Found by** an independent test of backups and system tools, by a model that had not written the store.

**How it showed.** `hardlink` joined the equal files of a stopped store and its mirror. `holdfast store verify` called the store sound, and damage to one copy
then cost all ten sessions and their payments.

**Cause.** Nothing compared the copies' inodes.

**Fix.** A start replaces each file that the copies share with a copy, and `verify` names such a file. The erasure after a stop leaves the links alone, because
it cannot save the new birth times, and the store would be refused after a reboot.

**Tests.** `Copying.FilesThatAreLinkedToTheirTwinsBecomeCopiesAgain`, and the test of `verify` in `tests/server/test_returning_copies.py`. Both failed without
the fix.

**Cost.** That start copies the files, and needs room for them.
