# DR2. Terminals that dial again fill the table in an outage, and are then reset

Status: open

**Found by** the first full-size run of `bench/scenarios/redial.toml`, at bdb8c84c.

**How it shows.** Of 60,000 terminals, 30,000 give up after 2 s and dial again. After an outage of 18 s they had left 330,000 connections, and 30,000 sessions were lost in a way that breaks only promise 3. That is one for each of them.

**Cause.** That run's log was not kept, but its count fits a full table exactly: 60,000 sessions and ten further dials of each busy terminal make the default `max_sessions` of 360,000.
A connection that its terminal has left keeps its entry until a gateway has dealt with it, and a full table resets new connections. So the dead connections shut out the live ones.
At a scale of 0.01, a table of 2,600 had all 300 busy terminals reset during the outage. With the default table, that scale lost none.

**What helps.** A larger `max_sessions` should stop the resets, but not [the overload](../drill-crowds.md#first-runs) that follows the return.

**Test.** The scenario fails for it. No test marks it as an expected failure.
