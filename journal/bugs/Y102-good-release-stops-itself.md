# Y102. Four bad lines stop a sound gateway while its issuer is away

Status: fixed

**Cured by** [the contract](../netty-contract.md). Steps that lacked their upstream keep the process from stopping, but only until an upstream is back. Its test is `test_a_few_bad_messages_do_not_stop_a_gateway_that_only_lacks_its_upstream` in `tests/java/test_netty_resets.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it shows.** After a restart the issuer sent one bad line, was reset, and stayed away. Forty terminals had their stand-in answers, and four others sent a bad line. The gateway called itself unfit, and stopped with its sessions held.

**Cause.** Since the fix of [Y80](Y80-declines-acquit-a-release.md), those forty steps count for nothing. That fix stays, since its bug reset every terminal.

**A failed attempt.** We let the process go on while it had served as many stored sessions in that way as had failed. This case then held, but a bad release no longer stopped itself ([Y112](Y112-old-declines-keep-a-bad-release.md)), so we undid it.
The attempt is in cca8890. Counting such steps as passes would let them outvote the first terminals that fail in Y80's case, which would be reset.

**Test.** `test_a_few_bad_messages_do_not_stop_a_gateway_that_only_lacks_its_upstream` in `tests/java/test_netty_known.py` is expected to fail.
