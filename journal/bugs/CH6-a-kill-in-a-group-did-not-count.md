# CH6. A kill that narrowed the search for a deadly step did not count

Status: fixed

**Found by** the gate, in `test_a_step_that_always_kills_the_process_costs_only_its_own_connection` under ThreadSanitizer. No release has it. It came with [the search by halves](../finding-the-deadly-step.md).

**How it showed.** A step that kills its process was not set aside after twelve deaths, and took a thirteenth. A copy of the test that printed the notes after each death failed in 22 of 150 runs, in the release build, twelve at a time.
The sanitizer was therefore not the cause, and the earlier runs had passed by chance.

**Cause.** Six kills make a suspect, and from then on only a death with no other event out added a strike. Release 0.6.0 ran every suspect alone, so each death counted. Now a suspect first runs in a group, beside the events that are not suspected.
In the failing runs that we read, the sound step was still out at the seventh death, and the deadly one's strikes went 5, 6, 6, 7. Each halving thus added a death to the twelve, and whether there was one depended on which of two threads came first.

**Fix.** Kills among other events count up to eleven. The twelfth must still find the event alone. So the search adds deaths only when it needs more than five halvings. Faults are unchanged.

**The price.** A sound step that has shared eleven deaths with the culprit is set aside for a minute if one more kill finds it alone. That took six such kills before.

**Tests.** `BlameTest.KillsAmongOthersAreAmongTheTwelveButNeverTheLast` failed before. The kernel test is unchanged, and its copy then passed 150 of 150 runs.

**Lesson.** The kernel test was old, so nobody repeated it when the rule under it changed. One run passes a test that fails one time in seven. Repeat the old tests of a rule that changes, as well as the new ones.
