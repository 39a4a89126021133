# BJ1. An upstream's message that throws in C++ blocks its link, and approved payments are declined

Status: partly fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** An issuer sends one line on which a C++ step throws (`std::stoi`), and then approves ten payments at once. The process dies 11 times, the line is set aside, and all ten payments are declined at their time-out of 10 s.
Release 0.5.0 keeps the line as a row after 2 deaths, and approves all ten within 1.3 s. So does this build if the step calls `abort()`. The manual says "An upstream's message is kept at once, so that its link goes on."
If a terminal sends that line while another is busy, the process dies 18 times in 33 s, where 0.5.0 dies twice.

**Cause.** The fix of KB23 judges an uncaught exception as an orderly end. Such an event is given up only after a try with evidence, which needs a success of another subject's message. The terminals are all waiting for answers that lie behind that line, so none comes.
Meanwhile the link counts as set aside, so it holds no deadline back. A try after the usual pause has no evidence, so it does not give the line up either.

**Script.** `thrown_answer_blocks_the_link.py`, and with `FROM=terminal` for the count of deaths.

**What has changed.** Since the cure of [KB1](KB1-deadly-answer-reverses-a-payment.md), an upstream's deadly message waits for a rollback however it ends the process, and the time-outs wait for it. In one run the ten payments were still waiting after 30 s, and none had been declined.

**Fix.** `order_limit` now frees the link without that evidence, unless the message before this one was given up too. The row of that one shows it, so the rule outlives the process.

**What was rejected.** Giving every message up without evidence would turn an upstream's answers into rows, one after another, whenever the database is down. Now such an outage costs one, which has already waited for the limit.

**What is left.** The second of two such messages in a row still stops its link until another message succeeds. The script sets no limit, so its payments wait for a rollback.

**Test.** `Waits.TheLimitFreesALinkFromAnUncaughtExceptionButNotFromAFailureOfEveryAnswer` in `tests/engine/waits_test.cpp` failed before.
