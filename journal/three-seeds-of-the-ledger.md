# Three seeds of the ledger's load

Three fresh seeds of `tests/finds/ledger/load.py` reported breaches on 0.6.0. They were run again on a later build, on four cores of an overloaded machine.

## 754671: is card data left on the disk?
The checker reported undelivered output, and requests in a store's log after a clean stop. The schedule resets the issuer's link twice, and the program is a handler. What a handler has sent to an upstream that never acknowledged it [is kept as rows](../docs/server.md#upstreams) until someone settles them, and the ledger's switch never does.

| Run | Requests that were left in the stores | Rows of undelivered output |
|---|---|---|
| 1 | 6, in one store | 6, in that store |
| 2 | 64, in three stores | 64. The program listed 32 at its starts, and they were 32 of those requests. The log names 9, 5 and 18 more, which is what was left besides in each store. |

So that data was live, and nothing that should have been erased was left. The checker does not know of those rows, and still reports them.

## 721469 and 858809
Both showed their late events again, and neither has been traced. In 721469, 290 deadlines were over 6 s late. The worst were due just before a kill, met a slow disk and a second restart, and ran after 21.6 s. That resembles [CF1](bugs/CF1-rows-stop-after-a-table-loss-and-a-crash.md).
In 858809, 15 replies waited over 3 s with no fault on, and the worst were at a shared address, as in [CF3](bugs/CF3-first-requests-wait-at-a-shared-address.md). Neither run lost anything or gave a wrong answer.

Both ran once more with [the shortlist](shortlist.md), together, on four cores that busy loops shared. In 721469, 207 deadlines were over 6 s late, and 385 replies or closes waited over 3 s. In 858809 there were 38 and 51, and one age was too high.
So much load says little about those times, and both stay untraced. Of 39,184 redials that met waiting input, three overtook it, all marked.

They ran again with [the cures for chains](redials.md), one at a time. Of 29,767 redials that met waiting input, none overtook it.
Seed 858809 had no late deadline, and one unexplained wait of 3.0 s. In 721469, 232 deadlines were over 6 s late and 471 waits were over 3 s. Those that were printed all ended between 70 and 76 s, while a build shared its four cores, so that seed still says nothing.
Seed 735621 of [the shortlist](shortlist.md#how-it-is-tested) had no late row and no long wait. It had 11 ages that were too low, and those that were printed were of requests that came during a resize, as the manual allows.
