# CF3. At a shared address, first requests often wait 3 to 7 s

Status: open

**Found by** the whole audit, with the fresh seed 583330, at 1675cdca. It is a regression from 0.5.0.

**How it shows.** The audit's terminals share a few addresses, and some vanish. With all 47 trials at once, five were clean. None had a wrong byte, an early ACK, a lost record or a payment made twice.
But 2,675 first requests waited over 3 s with everything up. Most trials' worst was under 8 s, and the worst of all was 97 s. Five trials were then run by themselves on both releases, with that seed:

| Trial | Long waits at 0.5.0 | At 1675cdca |
|---|---|---|
| `restless` | 5 | 145 |
| `late` | 3 | 29 |
| `prompt` | 1 | 18, and 191 slow resumes |
| `leaky` | 0 | 7 |
| `rival-steps` | 0 | 0 |

**Cause.** It has not been traced. The likely one is that a new connection now waits for its address's silent peers, for 3 s at a time, and for all of its input that is paused or behind a long reply ([AA3](AA3-one-terminal-delays-its-address.md)). The audit sets no `order_limit`.

Neither [the shortlist](../shortlist.md) nor [the cures for chains](../redials.md) ended it. With both, `restless` had 109 long waits in one run on four shared cores, 104 of them first requests of up to 10.3 s. It lost no session that it was not allowed to.

**Why it stays.** Those waits keep a reversal behind its payment, and a wrong order is worse than a wait.

**Sessions that the whole run lost.** Six trials broke promise 3. `late` had 186 resets, and those that were printed were of new connections, as in [N110](N110-new-connections-reset-after-the-hold.md). Four other trials had six resets, those that were printed also of new connections.
In `restless`, seven terminals timed out. None of this came again in the five trials by themselves, on either release, and none of it has been traced.

**Test.** `tests/audit/run --seed 583330 --trials restless` fails for it. No test marks it as an expected failure.
