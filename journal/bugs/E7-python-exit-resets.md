# E7. Stopping the manual's Python server reset a session if it had a framing function

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** Most interrupts under load reset one session, and ended in SIGABRT.

**Cause.** The loop called into an interpreter that was ending, which ends the thread by `pthread_exit`. The library caught that
unwinding as the handler's exception.

**Fix.** Python frees every open `Steps` in an exit hook. The library lets a forced unwinding and a `ProcessFailure` pass, and
ends the loop with the sessions held. The latter counts as a death for the session that was being served, so that one input cannot
cause it for ever.

**Wrong turns.** I left `std::bad_alloc` as an ordinary exception. It usually comes from a length that a peer chose, and resetting
that session also frees memory.

**Tests.** `tests/steps/test_python_failures.py`: `test_an_interrupt_while_the_framing_function_runs_costs_no_session`.

**Cost.** None.
