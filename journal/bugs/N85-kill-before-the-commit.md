# N85. A test killed the server before the step that it judged had committed

Status: fixed

**Found by** CI, under AddressSanitizer and load.

**How it showed.** In `test_a_decoder_whose_fields_show_no_change_may_hold_input_elsewhere[task]`, a session was resumed where the test expected a reset. That looked like a silent loss.

**Cause.** The test was wrong, and nothing was lost. It took the decoder's log line and the greeting of a new connection as proof that the message's step had committed. But that step waits for a task, and the event
loop takes up to 64 steps before it runs its tasks. So the greeting could leave first, and the kill then found the step open. The successor's log shows that it was given the message again, which is right.

**Fix.** The test now asks for the channel's note that a decoder holds input, and kills the server only when that is committed. It still demands the reset. `test_a_batch_that_a_timer_hands_to_a_second_decoder_is_held_there`,
whose step also waits for a task, does the same.

**Tests.** In `tests/java/test_netty_fields.py`, the new case `slow-task` delays the task by 1 s. With the earlier wait it failed just as CI did, with the same logs.
`test_a_message_comes_again_if_a_crash_precedes_the_task_that_would_keep_it` keeps the step open until the kill, and shows that the message is then delivered once.

**Cost.** None.
