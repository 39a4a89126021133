# U2. A write to a channel that had just been replaced was lost

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** One step found a terminal's channel and called a database. Meanwhile a step of that terminal lost a race, so its pipeline was built
again. The first step's approval went to the old channel and failed, the step committed, and no closed step listed the approval.

**Cause.** To empty a decoder whose fields were ahead of an undone step, the whole channel was closed and built again. Meanwhile the connection had no channel, and afterwards other steps had the wrong one.

**Fix.** A live connection now keeps its channel and its handlers, and `Undo` sets back the decoder alone, on the decoder's thread. Fields with numbers and strings get their earlier values. If a decoder that saves its
input has changed a list or another object, its own `channelActive` runs again, with its writes, timers and close listeners dropped. The fields are then compared with a copy from before the step, and the session is reset if they differ.
Later steps that have passed the decoder are undone too. This also removes [U9](U9-rebuild-stalls-everyone.md), [Y1](Y1-two-steps-undo-each-other.md), [U23](U23-event-lost-in-a-rebuild.md) and [U29](U29-live-channel-is-null.md).

**Wrong turns.** The first fix kept the new channel, and undid or redirected each step that used the old one. That caused Y1 and left every other way to reach a channel open. These were reasoned through and not built:

- Restoring lists and objects in place. Nothing shows that an object is the decoder's alone, so this could undo another thread's work.
- Taking only the decoder from a second run of the initializer. It may share an object with a handler of that second run.
- Giving the decoder's earlier output to the next handler again. That handler may have changed or released it.
- Never telling the old handlers of their end. An application's list of channels would then have the terminal twice.

**Tests.** `tests/java/test_netty_races.py`: `test_a_write_reaches_a_terminal_that_lost_a_race_after_it_was_found` and `test_a_loser_whose_thread_is_blocked_holds_up_nobody_and_misses_no_broadcast`.
`tests/java/test_netty_fields.py`: its last three tests. All were seen to fail without the fix, but for the case `by-channel`, which the first fix covered.

**Cost.** A lost race resets the session if `channelActive` does not bring the decoder's lists back, as when it adds to them or loads them on another thread. Building the pipeline again had kept those sessions.
It had also loaded the other handlers anew ([Y47](Y47-other-fields-stay-ahead.md)). [Y40](Y40-reload-splits-an-object.md) to Y48 are the faults that a test of this fix and of K11's then found.
