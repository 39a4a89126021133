# KB44. The tests of open bugs were excused whatever made them fail

Status: fixed

**Found by** a reading of the journal, the manual and the tests of 0.5.0, by a model that had not written them.

**How it showed.** The marks in `tests/known` had no `raises=`, so a failed set-up satisfied them.

**Fix.** `known_issue` excuses only a failure in the test's last statements, which are its check. Two of 23 cases then failed. That of [G9](G9-synproxy.md) had never reached its crash, because nothing is served
under SYNPROXY at all. That of [P4](P4-full-btrfs-kills-the-worker.md) waited for words that the gateway no longer logs.

**Left as it is.** Most marks are not strict, since timing can hide their bugs, and a strict one would then fail the gate by chance.

**Cost.** A set-up that fails on a slow machine now fails the gate, as in any other test.
