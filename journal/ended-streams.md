# Messages of an ended Stream

## The problem

A program may leave whole messages waiting in a Stream and save them, so the peer is acknowledged for them. If the session then ended while no
process had it, the next process's Stream showed no input, and the program deleted the row ([N91](bugs/N91-stream-hides-waiting-messages.md)). An
expected failure showed two payments lost in that way.

The Stream hid them for a reason. The row may come from a restored database, and its messages may have been forwarded already. A live session's
version record rules that out, but an ended record took no new versions.

## The rule

An ended record goes on vouching for a row, but only while no more has been consumed than that row says (`src/client/ended_rule.hpp`).

- A successor takes an ended record by the same test as a live one, and its Stream then gives the messages.
- The first `consume()` clears the bit by which the record vouches. So does the end of a live Stream that has consumed more than it has saved.
- A confirmation sets the bit again with the new version, and `roll_back()` does so with the old one.
- A row with no input takes the record too. Otherwise a save that was never confirmed would release its forwarded output and leave the row before
  it current.
- Each process that is shown the input counts as one death, until some of it is durably consumed. After twelve, the messages are no longer given, so one that crashes its handler cannot keep the
  gateway down until the other sessions' holds end.

Nothing can vouch for the row after a reboot, once the daemon has freed the record, or if the process died between
`consume()` and its confirmation. `undelivered()` then has the bytes, as the rows under `holdfast/undelivered/` do for steps. The library names on standard error
each such Stream that is destroyed with input for which the program never asked.

An independent test with 41,000 acknowledged messages and 143 faults found none handled twice, and none lost without a restore. It also found that the record goes sooner
than was meant. A table loss freed ended records at once, which left 2,172 of 3,138 messages to `undelivered()`, and 47 Streams lost theirs around a restart of the daemon.
[KB7](bugs/KB7-ended-record-goes-early.md) has the fix.

## Options that lost

All of these were ruled out on paper.

| Option | Why it lost |
|---|---|
| Give the messages whenever the record has the row's version. | After a restore it would give them again. |
| Move the record on only at a confirmation, as for a live session. | A program usually deletes the row of an ended session, and confirms nothing. |
| Spend the record when the input is first shown. | C and Python programs look at the input in order to judge a row, so any second crash would leave it in doubt. |
| Withhold other Streams' output until the ended one is confirmed or destroyed, and spend the record then. | It would close the window after `consume()`, but a program that keeps an ended Stream, as Python does until a collection, would stall every reply. |
| Give an error that is not `session_ended()` until the program has taken the input. | An older program would then keep the row. But the library does not know the framing at that point, so half a message would count too, and such a program would never dial again after its upstream had ended with half an answer. |

## Other caveats that were reviewed

- **A late COMMIT ([K9](bugs/K9-late-commit.md)).** It was proposed that `confirm()` take the version of the row that it replaced, so that older programs
  fail to build. A program can pass that number without making its statement depend on it, and the library knows the number anyway. The change would
  break every correct program and protect none, so it was not made.
- **`without_versions` and a bare Session's `fd()`** stay. The first is off by default, and a Stream ignores it. The second is what that level is for, and a Stream is the level
  without it.

## Cost

A live Stream pays one comparison for each `consume()`. A row whose session has ended costs one allocation, and a few searches of the record file.
No format changed: 0.4.0 already clears that bit in ended records. It does not clear it when a Stream consumes, so a row that 0.4.0 handled just as its
session was reset can be given again, if the library is upgraded and the database restored within the hold time.
