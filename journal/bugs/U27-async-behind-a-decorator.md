# U27. In Python, an async handler behind a decorator dropped every message

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** With a plain decorator on `async def on_message`, each message was acknowledged and consumed, and never handled.

**Cause.** The fix of [B17](B17-python-drops-work.md) looked at the function, and a wrapper hides its kind. The callback's result was ignored.

**Fix.** A callback or task that returns a coroutine or a generator has now failed with `TypeError`, and is undone like any other that raises.
Looking through the wrapper was rejected, since a decorator may well run the coroutine itself.

**Test.** `test_a_callback_that_returns_its_work_undone_has_failed` in `tests/python/test_failures.py` failed before.

**Cost.** Three type checks for each callback.
