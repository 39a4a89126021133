# BQ7. A database outage of seconds turns an ended Stream's acknowledged payment into doubtful input

Status: partly fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** A payment is in its Stream's row and acknowledged, and its terminal resets. After twelve deaths of the program, `message()` no longer gives it, and it is in `undelivered()`. Another terminal's bad message had the same effect as an outage.

**Cause.** Each load of an ended row counted as a death, whether or not its input was looked at.

**Fix.** Only a process that is shown the input counts, and durable progress clears the count. The manual now states the limit.

**What is left.** Twelve deaths after a look at that input still leave it to a person. A live Stream is hidden between its tries, but a program deletes an ended row that shows nothing. Giving the message for 15 minutes instead would keep the whole
gateway down if it is the bad one, since ended rows are handled first.

**An attempt.** [Making the row seem held between tries that grow rarer](../experiments/stream-limits/README.md), with its debt declared, delivered the payment once the database was mended. But a program that repeats `resume()` until it has no `try_again` then served nobody
while the row had a bad message, where it now recovers in about 2 s. One that only pumps the row still shut that address out. Both would last 15 minutes, and the input is not lost without the patch, so it was left out.

**Test.** `test_deaths_before_its_turn_do_not_count_against_it` in `tests/python/test_waiting_messages.py`, seen to fail without the fix. `outage_doubts_an_ended_streams_payment.py` shows what is left.

**Cost.** None.
