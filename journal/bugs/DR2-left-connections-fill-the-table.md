# DR2. Terminals that dialled again filled the table in an outage, and were then reset

Status: partly fixed

**Found by** the first full-size run of `bench/scenarios/redial.toml`, at bdb8c84c.

**How it shows.** Of 60,000 terminals, 30,000 give up after 2 s and dial again. After an outage of 18 s they had left 330,000 connections, and 30,000 sessions were lost in a way that breaks only promise 3. That is one for each of them.

**Cause.** That run's log was not kept, but its count fits a full table exactly: 60,000 sessions and ten further dials of each busy terminal make the default `max_sessions` of 360,000.
A connection that its terminal has left keeps its entry until a gateway has dealt with it, and a full table resets new connections. So the dead connections shut out the live ones.
At a scale of 0.01, a table of 2,600 had all 300 busy terminals reset during the outage. With the default table, that scale lost none.

**Fix.** The filter has [a listen queue](../listen-queue.md) of limited length, and leaves later SYNs unanswered until the listeners are back. It also answers no SYN in an outage once the table is nearly full.

**What is left.** The outage no longer fills the table. But if [the overload after it](GR2-redials-are-never-served.md) lasts, the terminals' further dials can. A full-size run on a starved host again counted 30,000 sessions as lost, and did not record whether they were reset or unfinished.
One full-size run of 6e53f70f on a quiet host lost none and broke no promise, with a resume p99.9 of 11.6 s. Two with [the cures for chains](../redials.md) lost none either, and took 5.1 and 6.2 s, where 1.09 s is required. They have not been tried on a starved host.

**Test.** `tests/daemon/test_listen_queue.py`. Before the fix, 20 dials at a table of 16 were all answered, and so were 8,192 dials of one terminal.

**Cost.** Beyond the queue, a terminal's `connect()` lasts as long as the outage.
