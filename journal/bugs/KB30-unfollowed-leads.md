# KB30. Four leads have not been followed

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Four unconfirmed leads remain: a queued RST may reach the next socket, a partial flush of the ruleset may leave retries unanswered, `Stream::input()` may lose a wake-up, and Netty's `bind(port)` may omit IPv6.

**Cause.** None was traced.

**To try.** Try to reproduce each.

**Test.** There is none.
