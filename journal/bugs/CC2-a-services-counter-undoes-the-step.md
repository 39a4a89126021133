# CC2. In Netty, a change to a service that a message refers to undoes the step, which reverses payments and resets sign-ons

Status: fixed

**Found by** an independent test of the last fixes to the clients and tools, by a model that had not written them.

**Kind and promise.** Wrong answers and lost sessions with no fault, in programs that the manual allows. It says to use a transient field "for services, caches, timers". It is a regression of 3370b541, the fix of BQ8. The manual now says that such a step runs again, but not that a service's thread-safe fields count.

**How it shows.** A message for an upstream with a numbering encoder refers to its route in a transient field. The encoder reads only the route's constant name.

- After the write, the handler sets a time-out and notes it in the route's `ConcurrentHashMap`. The answer cancels it. Each step now runs twice, and the first attempt's timer lives on (NT21), with its entry overwritten. All 5 payments were approved and then reversed at the upstream, with nothing in the log (2 of 2 runs).
- After the write, a sign-on handler increments the route's `AtomicLong` and removes itself from the pipeline. All 5 terminals were reset, with "a step was undone, and handlers had been added or removed in it" (2 of 2 runs). With the pipeline left alone (`KIND=stays`), each sign-on was counted twice.

In a survey, a `loop.begin()` from such a step also sent its message twice. By reading, another thread that changes the service during the step has the same effect, at random.

**Control.** With the change made before the write, both programs work (one run each). With the trigger, both work at ef6499bb and at 0.5.0 (one run each).

**Cause.** `Imprint` compares every field near a shared part, including the volatile and `java.util.concurrent` ones that `SharedParts.isForThreads()` takes for a service's. `Writes.review()` then undoes the step for any difference. What an undone step cannot set back used to matter only after a lost race or an exception, and now matters for each message.

**Fix.** That fix of [BQ8](BQ8-copied-message-still-shares-a-part.md) is undone, and kept as [an experiment](../experiments/changed-parts/README.md).

**Test.** `counter_in_a_service_reverses_payments.py` and `counter_in_a_service_resets_a_sign_on.py`.

**Cost.** The rest of BQ8 is open again.

**Since then.** A message that cannot be copied whole is now refused. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
