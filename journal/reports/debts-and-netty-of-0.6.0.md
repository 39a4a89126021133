# An independent test of the fixes to the libraries

A model that had not written them read the changes since 8d182c93 to the client library, the Netty channel and the Python package. It ran small programs under the real daemon, at 899eac8b and then at 55a2f4cb, and compared them with 0.5.0 (5c613f5).
The machine was very busy. No find rests on speed: each is a wrong value, a refusal, or a wait of at least 35 s whose control was served.

## Finds

| ID | What | Broken runs | On 0.5.0 |
|---|---|---|---|
| BM1 | A kept attribute whose key is in a static field stops a restart, under `java App.java` or after its class is renamed. | 3 of 3, and 2 of 2 | It works. |
| BM2 | A copied message shares a transient part with its writer, so the wrong card is charged. | 6 of 6, in three forms | It works if the message serializes that part. |
| BM3 | A reversal that is a `ByteBufHolder` reaches a numbering encoder as a payment. | 2 of 2 | The same. |
| BM4 | A captured object is still empty after a restart in 6 of 11 ways of keeping or capturing it. | 2 of 2 | All 11 are empty. |
| BM5 | A Python worker does not flush a file that was open at `gc.freeze()`. | 2 of 2 | Not run. |
| BM6 | Half a message shuts an address out if a Stream's parser rolls its header back. | 2 of 2 | The same. |
| BM7 | A slow sync now and then keeps Netty's idle handlers from firing. | 3 of 4. With the fewest slow syncs it fired after 17 s in place of 6. | It works. |
| BM8 | One terminal that stops reading shuts its address out of a Stream program. | 2 of 2 | It works. |

Each script passed with `CONTROL=1`. BM8 follows from a deliberate change of the rule, which the changelog did not yet mention.

## What held

- A Python worker with three stores and a framing function gave 153,612 exact replies to 24 terminals, with messages around the sizes of the framing's prefixes. That run had three kills, three clean stops, a table loss, and messages that raised, crashed and hung. Every callback that was checked ran on one thread.
- In such a worker, a message that crashed or hung was put aside, and the other 11 terminals were answered.
- Netty's heartbeats and idle events kept their rate for quiet, paused, half-closed, chatty and trickling peers, also after a kill, a table loss and the daemon's death.
- A captured object in a kept field came back for plain and nested lambdas, and for timers on the loop and on a group.
- A loaded Stream gave `may_overtake()` and `overtaken()` without harm after a kill, a reset and a reboot.

## Leads

The debts were only read, apart from BM6 and BM8. No load checked the order of payments and reversals, and neither `unsent()` nor the examples were run.

- `Hidden.setBack()` seems to set back a shared cache too, if the same class also stores another transient field that has changed.
- A transient field whose serialization throws, such as a key in an HSM, should now make a message's copy fail. It used to be left out.
- A worker that is started again inherits what the supervisor's `on_log` has buffered, and should write it a second time as it ends.
- Netty's stored state was not carried from 0.5.0 and back, which would exercise `Origins.presume()`.
- Two Owners in one process may declare a loaded Stream's debt through the wrong one.
