# U84. In Python, a mistake in a framing function reset every stream that had input

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A release whose framing function had a misspelt name ran for 2 s. It reset 20 of 20 sessions as `bad_message`, so the rollback served none.

**Cause.** Since 0.3.0, the package has told such a function to raise for bytes that are no message. [E10](E10-bad-framing-release.md) changed that only for steps and handlers.

**Fix.** `Stream.message()` passes on a `NameError` or an `ImportError` of a function that has yet to find a message. For any other exception of such a function, a stored session gets no verdict: its input keeps its place, and is framed again every second.
The bytes are blamed once the function has worked for another session, or after a minute, or after an hour if over three sessions wait.

**What is left.** A connection that the bad release has itself accepted is reset, and so is any session once the function has worked for some message. There an exception is what the manual calls garbage.

**Wrong turns.** Passing every exception on would let anyone's garbage end a program that follows the manual of 0.3.0. Passing it on from the second session would still cost one session at each start of a crash loop.

**Test.** Two cases of `test_a_mistake_in_a_framing_function_is_not_blamed_on_the_peer` in `tests/python/test_client.py` failed before, and so did the last two tests of `tests/python/test_framing_functions.py`. The former's third case, with a new connection, is expected to fail.

**Cost.** Garbage on a stored session can hold its address back for a minute after a restart. See also [Y84](Y84-garbage-ends-the-program.md).
