# BH12. A shutdown message that also shut the event loop down stopped later starts

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A handler on a group closed the server channel and then shut the loop down. Its message came again, and stopped each later start.

**Cause.** The loop stopped the server before that step had come back to commit.

**Fix.** A loop that is shutting down waits up to 5 s for a step that has closed the server channel.

**Test.** `test_a_message_that_also_shuts_the_loop_down_does_not_come_again` in `tests/java/test_netty_strains.py`.

**Cost.** A handler that waits for the loop to end delays it by those 5 s, and its message still comes again.
