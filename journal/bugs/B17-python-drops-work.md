# B17. Python dropped work in silence in two ways

Status: partly fixed

An independent test of the clients and examples found it, by a model that had not written them.

An `async def on_message` was accepted. Calling it runs nothing, so each message was acknowledged and not handled. A handler or task that is
`async` or a generator is now refused with `TypeError`. `test_a_handler_whose_call_would_run_nothing_is_refused` in `tests/python/test_failures.py` shows it.

A `with steps.begin()` block that loses a race for a row still ends normally, with no effect. `__exit__` should raise then. Until it does, call
`commit()` in the block and look at its result. `tests/python/test_open_bugs.py` shows it.
