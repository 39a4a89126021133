# Giving an address's connections their turns within one transaction

`trial.patch` applies to 55a2f4cb. It was meant to cure [CL10](../../bugs/CL10-streams-behind-one-address-fall-behind.md), and is not in the product.
It lets a new Stream go on as soon as the earlier Streams of its process have consumed their input and taken a snapshot, without waiting for the confirmation.

| Script, in one run each | With the patch |
|---|---|
| `streams_behind_one_address_fall_behind.py` | 2,092 of 3,000 requests had no answer in 10 s, which is about as many as without it. |
| The control of `stream_reversal_overtakes_stored_payment.py`, which saves a failed transaction's snapshot again | The books had heartbeat, reversal and payment. |

The first result probably comes from the program's loop. A Stream's turn raises an event, which the program sees only at its next poll, after it has committed. The second is the library's blindness to transactions.
It cannot know that two snapshots will commit together, so the later one can commit while the earlier keeps failing. A cure would need a new call, by which a program takes a batch of Streams in the library's order and promises to commit them as one.
