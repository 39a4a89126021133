# Debts

A *debt* is an owner's word to the filter that a session has stored input which is yet to be handled. Later connections from that address [wait for it](order-of-connections.md).
In 0.5.0 the word came late, belonged to a process, and expired with its session's entry. Each of those let a reversal overtake its payment, or shut an address out.

## The rule

1. A debt is declared before its input is written to the store or its session is spliced. It is withdrawn only when the handling is durable.
2. A word that the filter does not take is kept and repeated, and no commit passes it.
3. A debt belongs to the store. While the store has an owner, it lasts however long ago its session ended.
4. A new owner repeats the debts that it finds, and the daemon then forgives the rest. An owner from before 0.5.0 repeats none.
5. If the store has had no owner for the hold time, its ended sessions hold nobody back, since it may never return. Connections from their addresses [are marked](bugs/BK7-forgiven-debt-has-no-mark.md) instead. Their entries and version records stay, so that a late owner can still
   give their messages and declare them again. A full table takes those entries back.

A Stream that is destroyed while its session lasts leaves its debt to the store. That debt ends a hold time after the session, since its own process will never withdraw it.

## Options that lost

These were ruled out on paper.

| Option | Why it lost |
|---|---|
| Let the filter count any input that a dead owner had read as owed. | It needs no early declaration. But every request that was reset in an outage would hold its address back until the store returned, although no store has it. |
| Let the filter renew an entry whenever its debtor is alive at the deadline. | A crash just before a deadline would lose the debt. Only the daemon knows for how long a store has been away. |
| Keep every debt for good, whatever library declared it. | Release 0.5.0 can fail to withdraw one, and only the deadline then frees its address. |

## What is left

If the table is being moved when a batch starts, the declaration waits 0.1 s for it, and the batch is then written all the same. A kill before the move ends, followed by a reset, leaves that input undeclared until the store is back.
