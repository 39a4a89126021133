# Debts

A *debt* is an owner's word to the filter that a session has stored input which is yet to be handled. Later connections from that address [wait for it](order-of-connections.md).
In 0.5.0 the word came late, belonged to a process, and expired with its session's entry. Each of those let a reversal overtake its payment, or shut an address out.

## The rule

1. A debt is declared before its input is written to the store or its session is spliced. It is withdrawn only when the handling is durable.
2. A word that the filter does not take is kept and repeated, and no commit passes it.
3. A debt belongs to the store. While the store has an owner, it lasts however long ago its session ended.
4. A new owner repeats the debts that it finds, and the daemon then forgives the rest. An owner from before 0.5.0 repeats none.
5. If the store has had no owner for the hold time, its ended sessions hold nobody back, since it may never return. Connections from their addresses [are marked](bugs/BK7-forgiven-debt-has-no-mark.md) instead. Their entries and version records stay, so that a late owner can still
   give their messages and declare them again.

A Stream that is destroyed while its session lasts leaves its debt to the store. That debt ends a hold time after the session, since its own process will never withdraw it.

## Debts that the table has lost

A new table presumes a debt for every version record, which lasts like any other. A reboot leaves no records, though, and a table that is seven eighths full has to give lapsed entries up.
So the daemon keeps a list of the stores that have had an owner or a debt within the hold time, and saves it with their marks. It notes there when the table stopped listing a store's debts:
at a reboot, before it frees their entries, or when it finds that one has gone some other way. The filter frees no such entry by itself.

While any store has that note, a word in the file of records has every new connection marked. The note ends when the store's owner says that it has handled what it found at its recovery.
It also ends after a day without an owner, since a store may have gone for good. Its input is then over a day old, and says so.

Those connections do not wait. After a reboot nothing tells which addresses are concerned, so one store that starts late would stop the whole service.
A power failure within a few seconds of a store's very first start can leave it off the list, and so does a `state_dir` that is lost or copied.

## Options that lost

These were ruled out on paper.

| Option | Why it lost |
|---|---|
| Let the filter count any input that a dead owner had read as owed. | It needs no early declaration. But every request that was reset in an outage would hold its address back until the store returned, although no store has it. |
| Let the filter renew an entry whenever its debtor is alive at the deadline. | A crash just before a deadline would lose the debt. Only the daemon knows for how long a store has been away. |
| Keep the list among the stores' marks. | It would take a fifth place for each store, and so push out the marks that detect a restore. |
| Keep every debt for good, whatever library declared it. | Release 0.5.0 can fail to withdraw one, and only the deadline then frees its address. |

## What is left

If the table is being moved when a batch starts, the declaration waits 0.1 s for it, and the batch is then written all the same. A kill before the move ends, followed by a reset, leaves that input undeclared until the store is back.
