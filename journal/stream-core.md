# One core for Stream and the server layer

## The problem

`Stream` and the server layer's `Link` each held output until it was durable, trimmed it, paused
input and closed. They had drifted apart. `Link` could not resume a broken socket until its input was
durable, while `Stream` skipped the repeated bytes. `Stream` resumed a session for ever after the
kernel had given up on its peer, while `Link` ended it. `Link` had 15 flags. The version rule, and
later framing and TLS, would have been written twice.

The worst fault was shared. Both let the application change a loaded session before anything had
judged its store. With an old copy and a handler that sends on a timer, 1,744 of 2,000 terminals
read the tail of another message.

## The shape

`StreamCore` has four phases (loaded, held, open, ended), and one small state each for reading and
for writing. Three choices were not obvious.

- **The buffers are the caller's.** The store encodes them in place, so a core that owned them would
  have needed a copy for each batch, or the store would have had to know the core.
- **`Link` does not wrap `Stream`.** A snapshot copies the unacknowledged output, where the log
  writes each byte once, and `pump()` reads until it blocks, where the loop shares its time in quanta.
- **The core uses only the library's public calls.** The first version looked into `Session`'s
  internals for the checks below, and so could not be linked with the benchmark's rival library.
  Those checks moved to `Stream`, which is the only one that shows its descriptor.

Only two things are left to each route: where a state is saved, and when the peer should wait.

## What it costs

`bench/scenarios/flat-out-small.toml`, on an idle 32-core AMD EPYC virtual machine, seven alternating
runs of the commit before and the commit that made the core. That commit also has the undo log, and
draws a version for each session in each batch. It did not yet write them to a record file.

| | CPU for a request, median | Range |
|---|---|---|
| Before | 31.7 µs | 31.3 to 32.0 |
| After | 32.1 µs | 30.8 to 32.8 |

The median is 1.1% higher and the ranges overlap, so a cost of that size can be neither shown nor
ruled out. The commit path has no new system call or lock.

## Judging a Stream that has no Owner

Release 0.2.0's manual says that everything works on `Stream(Snapshot)` before it is resumed, and its
own PostgreSQL example sends to terminals that are still in the queue. That constructor has no
`Owner`. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Throw until `resume()` or a new `admit()` | Safe, and breaks programs that follow the manual. |
| Let it change, and save the loaded version as its ancestor | It was my first plan. It covers output, but not input: a stale row's payment is forwarded on a *new* upstream session, which is rightly admitted, before the row is ever judged. Merely showing `input()` is enough. It also needs a field that a row stored column by column lacks. |
| **Judge at the first use, by the process's active `Owner`** | The documented order already opens the `Owner` first. Old programs are safe unchanged, as `tests/examples/test_old_snapshots.py` shows with 0.2.0's counter. The price is a process-wide list of owners. |

Judging in the constructor would have been simpler, but a dry run builds Streams only to ask for
their requests, and must take nothing. A refused Stream drops what is sent to it, and gives its row
back as it was loaded. So a second crash finds nothing that the first did not.

## Confirming one at a time

After a crash between two calls, one stream's output had left while the other's record still admitted
an older row, which then forwarded the payment again. The call for many records every version first,
but 0.2.0's manual allows the other, and the library cannot see which snapshots share a transaction.
Only the last option was built.

| Option | Why not, or why |
|---|---|
| Record every outstanding version at the first call | With a transaction for each stream, an ordinary crash would reset sound sessions. |
| Note in the other records which row must be present too | That row may be loaded later, or rightly deleted. |
| All output waits for all outstanding snapshots | One slow transaction would hold up every reply. |
| **Forwarded output waits for its thread's snapshots that consumed input** | A wrong guess costs a delay and one more event, and never a session. |

Output counts as forwarded if its session is outbound, or if the last input that the thread saw was
another Stream's. The last confirmation does not write the waiting Stream, which another thread may
be using by then. It sets `TCP_NOTSENT_LOWAT` to its present value, which makes the kernel report the
socket as writable again. A single horizon for each Stream would starve one whose transactions are
pipelined, so each confirmation has its own. A successor has the same window while it resumes in
steps, so an upstream's unsent output also waits for the rows that are loaded and not yet judged.

Three cases stay out of sight: a transaction whose snapshots are taken on several threads, a row that
is not a Stream yet, and a message for an accepted session that is sent just after its own input was
seen. Waiting for the first or the last would make independent transactions wait for each other.

For the second, an upstream's unsent output can wait for `finish_recovery()`, which says that no row is left. That was built
(`experiments/stream-core/wait-for-finish-recovery.patch`), and it closed the case. But one of our own tests then hung, since it
resumes all its rows and never makes that call, and the omission had done it no harm before. That would trade a repeat which takes two crashes and a
restored database for a silent hang which takes one crash, so it was left out. An accepted session that is resumed before the other rows are judged
has the same risk as an upstream. Its output does not wait, because that would hold back the first replies of every recovery.
All of these cases were closed later, at those costs: see [K4](bugs/K4-confirmed-separately.md) and [K5](bugs/K5-resumed-before-judged.md).

## A stale store's callbacks

A refused session gets no callback, not even `on_close`: a handler that reverses a payment there
would reverse it from a state that has been overtaken. A session that ended during the outage is
harder, because its record may have been freed, and then nothing can judge it. Dropping all of
those would lose `on_close` after an ordinary crash, and calling them all repeats it after a restore.
So they are called unless the store is stale. Another session may show that, but with only idle
ones nothing did. Keeping ended records for longer would only have moved the limit. The file of
records now has one mark for each store: the last synced batch that deleted a session. Marking every
batch would have dropped `on_close` for a copy that had missed none. The first version did not write a
mark of zero, so an empty copy stayed stale after it was restored; a test found that.

The mark goes with the file at a reboot, when nothing outside the store is left to compare with. A
copy from another history that has had more batches also passes.

## Undoing a callback

Half of a callback that threw used to become durable. Exiting the worker would have undone it for
free, but then any terminal that can make the handler throw could stall all the others. Staging
sends and records would have copied each of them twice. The undo log instead notes, at the first
change to each session, its offsets, flags and timer, and the old state only if that is replaced.
Undoing is then a truncation.

An abort used to wait for the session's next turn, so a confirmation of it could be synced and sent
first. Storing the abort in the batch was the obvious cure. It turned out to need no stored flag:
the abort now happens as the callback returns, which ends the version record, and no store can resume
a session whose record has ended.

## Reads and writes behind a Stream

One stray `write()` shifts every later offset, and showed only after the next crash, as wrong bytes.
A Stream compares the socket's counts with its own after each read and before each write. A count and
a queue's length take two system calls, and a segment between them can only lower the sum, so a low
sum is taken again and a high one resets the session. The second call is left out when the count
alone shows the queue to be empty.

The first version checked output at each snapshot. That missed a write after the last one: with
`reply-1;` stored and `HB` written, the peer read `HBply-1;`. Showing the application an epoll
descriptor in place of the socket would make every such write fail, but takes two descriptors for a
session. Instead the record's output offset now follows the Stream's own writes, and a resume gives
the filter that offset, so the filter's usual test refuses a peer that has had more, also after a
table loss. Offsets cannot show a stray write among bytes that an earlier socket had already been
given, so `resume()` writes those at once. What is left needs more of them than the new socket takes,
and a second crash before the Stream's next write.

The checks had taken `pump()` from 2.3 to 5.4 µs and `snapshot()` from 0.3 to 3.1 µs. A snapshot now
makes none, and the count that checks a read also shows that no second read is needed.

## Finishing

A Stream used to finish over unconsumed input, and the obvious clean-up then lost acknowledged
messages. The library cannot tell a last fragment from a whole message, so it now waits for both. A
program that never consumes such a fragment keeps a dead Stream, which is the cheaper mistake.

A message longer than the limit on input has the same ambiguity: a full buffer may be one message
that cannot fit, or many that wait for an upstream. Failing at once would have reset sessions of
0.2.0's own example under back-pressure, so the error comes after 30 s with nothing consumed.
Two programs can make the same calls on the same bytes and mean either, so no default is both quick
and safe. One that pauses while it leaves messages waiting can set the patience to zero.

At first no event marked the deadline, and a loop that pumps only on events hung. A timer for each
Stream would cost a descriptor that no existing program polls. Every program polls its Owner, so
that wakes, and makes the Stream's socket report that it is writable. A socket that is full reports
nothing until its peer reads.
