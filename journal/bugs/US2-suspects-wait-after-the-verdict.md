# US2. One deadly message left most sound requests unanswered for a minute

Status: fixed

**Found by** a trial of adopting 0.6.0 for existing gateways, by a model that had not written it.

**How it showed.** With one deadly message among 300 and a back end of 0.5 s, 100 to 194 had no reply after a minute.

**Cause.** Every suspect ran alone, also after the culprit had been set aside.

**Fix.** The faulting thread's step is tried last, or else the suspects are tried in halves, and a verdict frees the rest. [Finding the deadly step](../finding-the-deadly-step.md) has the times.

**Tests.** `test_a_deadly_message_is_found_in_three_faults_and_no_other_is_tried_alone` in `tests/steps/test_faults.py`, and `engine.suspect_schedules`. `engine.catches_US2` plants the bug again.

**Cost.** Where no thread points at a step, halving 300 suspects takes up to ten faults.
