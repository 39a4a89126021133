# K63. The long checks do not pass

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

At 0.3.0 the simulation failed about one fresh schedule in ten million, and no whole run of the audit was clean. One of the simulation's causes, [K37](K37-fin-answer-limit.md), is fixed. With its stricter check of the pace it now fails about four in a
million, by [N2](N2-probe-data-waits-for-the-timer.md). Neither 20 million fresh schedules nor the whole audit has been run since.
