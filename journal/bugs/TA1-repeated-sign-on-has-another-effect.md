# TA1. After a restart, a Redis client was silently in another database

Status: fixed

**Found by** a test of the TCP back end with a stock `redis-server`. No release had this bug.

**How it shows.** A client sends `AUTH`, `SELECT 1` and the same `AUTH` again. After a kill of the front it reads database 0. So does one whose inline command began with a blank.
One that had sent `MULTI`, `SELECT 1` and `DISCARD` came back in database 1.

**Cause.** A repeated sign-on moved to the end of the list, so `SELECT` was sent before `AUTH`, and its refusal was dropped unread. Sign-ons were kept whatever their reply had been. The patterns matched a command's bytes, and not its words.

**Fix.** The first and the last of equal sign-ons both stay. A dialect has `refusals`: such a reply keeps a sign-on out of the list, and closes a terminal whose repeat gets one. Redis's patterns see a command's words.
Comparing each repeat's reply with the first would need no patterns, but a reply to `HELLO` has the connection's number, and one in ISO 8583 has the time.

**What is left.** A protocol with no `refusals` still has each reply to a repeat dropped unread.

**Test.** `front.catches_TA1`, the tests `Redis.*` and `SignOns.*`, and `test_a_redis_client_finds_its_link_as_it_left_it`.
