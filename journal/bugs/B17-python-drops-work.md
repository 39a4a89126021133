# B17. Python dropped work in silence in two ways

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.

An `async def on_message` was accepted. Calling it runs nothing, so each message was acknowledged and not handled. A handler or task that is
`async` or a generator is now refused with `TypeError`. `test_a_handler_whose_call_would_run_nothing_is_refused` in `tests/python/test_failures.py` shows it.

A `with steps.begin()` block that lost a race for a row ended normally, with no effect, because `__exit__` ignored the commit's result. That is
right for a step that comes again, and a begun step does not. Its block now raises `Error`, with `EAGAIN` after a race and `ESHUTDOWN` after a stop.
`test_a_block_whose_begun_step_takes_no_effect_raises` in the same file shows it. The cost is that a thread which begins steps must expect that
exception at a stop. Both tests were seen to fail without their fixes.
