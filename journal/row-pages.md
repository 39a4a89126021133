# The engine's journal, and rows in pages

## Problem
The engine needed a real `ports::Journal`, and the stores of every release had to open under it. Also, a row was a session with no streams. A switch that kept a
million rows of 200 bytes as its history needed 1.2 GiB, and gave its first reply after 9.0 s. Each checkpoint wrote all of them again, at about 500 bytes a row.

## Sessions keep the format of 0.4.0
The first plan was a new section for `Progress`, and a conversion of the old rows of waiting messages. Those cannot go back into the input: inside TLS the input is
records, and steps that were committed out of order leave gaps. So the engine had to know of messages outside the input anyway. Once it did, the old layout could hold
all that it has, and nothing is converted in either direction. A handler that takes bytes writes what it did before. One that takes messages writes 32 bytes more in each
entry, since blame names a message by its number.

## Rows

| Option | Verdict |
|---|---|
| A smaller entry for each row | Not built. A checkpoint would still write over 200 MB every 2 s. |
| A tree or sorted files beside the logs | Not built. It would need its own mirror, repair, encryption, erasure and follower. |
| Pages of rows, each the state of one entry | Chosen. The store already leaves an unchanged state in pieces, and does all of the above for it. |

Pages have two costs, and both are kept from small tables.
- Damage to both copies of one entry loses a page. So a page gets at most a 1,024th of the table.
- Release 0.4.0 cannot read one. So the first 4,096 rows are stored as before, and `identity` says format 3 only while there may be pages. That release then refuses the
  store before it disturbs a running server. Raising the format for every store would have been simpler, and would have ended every rollback.

The index is sorted blocks of pointers, and is built by sorting eight bytes of each key at a time. A loaded row gets its deadline only when it is among the next 16,384.

`holdfast-bench-rows` opens a million rows of 200 bytes under random keys. These are three alternate runs on a crowded machine, with the files in the page cache.

| | Until it serves | Peak memory |
|---|---|---|
| 0.4.0 | 4.3, 4.4 and 5.1 s | 2,191 MiB |
| Pages | 0.53, 0.59 and 0.67 s | 375 MiB |
| Pages, each row with a due time | 0.75, 0.76 and 0.97 s | 407 MiB |
| The same, with every deadline loaded at once (two runs) | 1.13 and 1.22 s | 559 MiB |

## What is left
- Rows that an earlier release stored stay single until they are replaced, so that an upgrade alone never bars a rollback. A million of those took 5.8 s and 2,230 MiB.
- A page is compacted when half of it is dead, but pages are never joined. At worst a row costs what a single one does.
- `copy_of()` keeps one rule for release 0.3.0. Without it, a store that went back to that release after a trial with `plain` would pass for an old copy.
