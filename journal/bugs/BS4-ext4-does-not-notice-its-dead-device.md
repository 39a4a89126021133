# BS4. A directory on a dead ext4 kept the lead if ext4 had not noticed

Status: fixed

**Found by** an independent test of the fix of [BR1](BR1-dead-ext4-directory-keeps-the-lead.md), by a model that had not written it.

**How it showed.** The device under the directory died while the logs were being overwritten in place. The workers left that copy out, but the roles did not change. When the gateway was then frozen, its
standby could not replace it, and all 16 terminals waited.

**Cause.** Ext4 refuses writes only once a commit of its journal has failed, and nothing changed any metadata there after the copy was left out.

**Fix.** When the directory's copy fails, a thread makes an empty file without a name there, and syncs it. That forces a commit.

**The attempt that failed.** Writing a synced byte did not: its data fails first, and ext4 then skips the commit.

**Test.** `test_roles_change_when_ext4_loses_its_device_and_still_calls_itself_writable[False]` in `tests/server/test_failed_directory.py`.

**Cost.** None.
