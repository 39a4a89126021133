# U34. A heartbeat that set the state kept a slower message from ever committing

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Replies and a heartbeat of 1 s shared a number in the state. A message that took 1.2 s lost to a beat 17 times in 20 s. 0.3.0 answered it.

**Cause.** Of two steps that set one state, the quicker always wins.

**Fix.** Once a connection's message has been undone, a timer of that connection that saves anything is undone while the next is open, and runs again after it.

**Wrong turns.** Making every timer wait for its connection's open step would stop time-outs, and hang a step that waits for a timer.

**Tests.** `tests/java/test_netty_life.py`: `test_a_timer_that_sets_the_state_does_not_starve_a_slower_message`, seen to fail without the fix.

**Cost.** Such a message still runs twice, and the beats during its second run are late.
