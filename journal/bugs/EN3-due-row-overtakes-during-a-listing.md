# EN3. A due row overtakes an answer while another step lists rows

Status: fixed

**Found by** an independent test of the engine, by a model that had not written the code.

**How it shows.** While one thread listed 200,000 rows each second, 13 to 30 of 1,500 payments were declined although they had been answered in time.

**Cause.** The loop polled, waited for the steps' lock, and only then read the clock. So a deadline was judged by older news.

**Fix.** Before a deadline passes, the engine asks the filter what has arrived. An unprotected session still goes by the poll.

**Test.** The finder's load then declined none of 1,500. No test forces that order of the threads, but `test_a_row_waits_for_an_answer_behind_a_late_ack` in `tests/order/test_backlogs.py` depends on the same question.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
