# KB30. Four leads have not been followed

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** There were four leads: a queued RST may reach the next socket, a partial flush of the ruleset may leave retries unanswered, `Stream::input()` may lose a wake-up, and Netty's `bind(port)` may omit IPv6.

**What is known of each.**

- Netty's `bind(port)` did omit IPv6, and now serves both families if the JVM has IPv6. Java makes that address `0.0.0.0`, but always from one object, which tells it from a `0.0.0.0` that the program has named. That one still means IPv4 alone. A program that calls `bind(port)` therefore becomes reachable over IPv6, as it is on Netty's own transport.
- A later test looked for [the queued RST](../reports/core-after-the-fixes.md) in 1,760 downloads behind a standing queue, and found none that did harm.
- `Stream::input()` did lose a wake-up. A mere look could end a suspect's time aside, and the next confirmation then dropped its timer. Such input now gets an event, and makes the Stream `readable()`.
- The partial flush was not tried again. `tests/daemon/test_hooks.py` shows that the rules come back after 300 flushes in a row, but not what happens to a retransmission meanwhile.

**Test.** `test_input_that_a_look_brings_to_light_has_an_event_even_after_a_save` in `tests/python/test_convicts.py`, seen to fail without the fix. So was `test_a_bare_port_serves_both_families_and_an_ipv4_wildcard_only_its_own` in `tests/java/test_netty_life.py`. The other leads have none.
