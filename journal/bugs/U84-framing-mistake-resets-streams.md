# U84. In Python, a mistake in a framing function reset every stream that had input

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A release whose framing function had a misspelt name ran for 2 s. It reset 20 of 20 sessions as `bad_message`, so the rollback served none.

**Cause.** Since 0.3.0, the package has told such a function to raise for bytes that are no message. [E10](E10-bad-framing-release.md) changed that only for steps and handlers.

**Fix.** `Stream.message()` passes on a `NameError` or an `ImportError` of a function that has yet to find a message. The sessions stay held.

**What is left.** Any other exception is still blamed on the bytes, since they can cause it. A failed `re.match()` gives an `AttributeError`, for example. Passing
every exception on would let anyone's garbage end a program that follows the manual of 0.3.0, thirteen times for each connection. That was judged the greater harm, and was not built.

**Test.** Two cases of `test_a_mistake_in_a_framing_function_is_not_blamed_on_the_peer` in `tests/python/test_client.py` failed before. The third is expected to fail.

**Cost.** See [Y84](Y84-garbage-ends-the-program.md).
