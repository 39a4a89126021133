# TA2. A blank line to Redis put all later replies off by one

Status: fixed

**Found by** the same test as [TA1](TA1-repeated-sign-on-has-another-effect.md). No release had this bug.

**How it shows.** `redis-cli --pipe` sends an empty line, which Redis does not answer. The front waited for `timeout_ms`, and then sent the fallback as its reply.

**Cause.** The preset took every command to have one reply.

**Fix.** An empty command has none, and nor has one under `CLIENT REPLY OFF` or `SKIP`. In version 3 of the protocol, the push that confirms a subscription counts as its reply.

**Test.** `Redis.SomeCommandsHaveNoReply`, and `test_a_redis_client_finds_its_link_as_it_left_it`.
