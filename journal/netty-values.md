# Netty keeps values, and not objects

## The problem

[The contract](netty-contract.md) let a `@Kept` field hold any `Serializable` object. But a mutable object has an identity, and a restart cannot store that. It runs `channelActive` again, which makes a new object
and hands it to timers, listeners and tables, while the stored one goes into the field. The program then changes one and reads the other.

Release 0.6.0 repaired that afterwards. It noted where each object had been made, searched up to 32,768 objects of the application's heap for the new ones, and rewrote the fields of lambdas, records and the JDK's own classes through JNI.
Each limit of the search was a silent wrong answer, and each extension rewrote something that sessions shared. Netty had 157 of the project's bugs, and 30 of the last 199. Twenty-two accounts are about this search, about setting objects back, or about
copying a message in part. Five were still open or partly fixed: BQ8, BU2, BY5, BY7 and BY9.

## The decision

A kept field holds an immutable value. Nobody can change such a value behind the channel's back, so an undo is an assignment, a change is a comparison of references, and sessions may share one freely.

| Option | Result |
|---|---|
| Go on mending the search | Three cures had to be taken back or narrowed, since each broke a sound program (CC2, CC3 and CC4). |
| Keep objects, and refuse those that are captured | Finding a capture is the same search. |
| Warn for one release, and refuse in the next | The search would stay for that release, with its wrong answers. A refusal holds the sessions, so it costs only a rollback. |
| **Values only** | Chosen. Nine classes and the JNI file went. `java/` lost 1,284 lines and gained 376, of which 100 are the migration. |

A field is checked as early as the facts allow: by its declared type when the handler is added, by the value that the constructor and `channelActive` give it, and at each commit. `final` is refused by itself, because
it is how nearly every old program declares a collection. An array is refused although nobody may ever write to it, since nothing can show that. `Collections.unmodifiableList()` is refused because its base can change.

A record's `equals()` may compare only an id, so a new reference always counts as a change. The cost is a needless save.

A message that waits for an encoder is still copied by serialization, but only if that copies all of it. Refusing every mutable message would have been less code, and would have stopped sound programs at their first broadcast, which no start can check.

## The migration

The stored form has not changed. What 0.6.0 wrote is read as before, and an object that is no value is converted by the declared type of the field that has its name. The members' declared types are checked too, or a
`List<byte[]>` would load into a `List<String>` and fail much later. Two members of a set may be equal once they are values, and that is refused, since one would be lost. `test_netty_values.py` stores objects with the real 0.6.0, and goes forward and back.

## Captured values

A timer that has captured a variable sees what the replay computed. Release 0.6.0 replaced a captured record or text where it could ([BY4](bugs/BY4-captured-record-is-not-the-stored-one.md)), so without its search a program that was right became wrong after a restart, with no error.

| Option | Result |
|---|---|
| Make a new lambda with the stored value | It needs no JNI, but it is the old repair again, with a new limit for each kind of wrapper. |
| Store what was captured, and compare at the replay | It would cover numbers too. But it fails first in production, after a crash, and a captured start time for a log line would hold every session. |
| **Refuse a capture of the very object that a kept field holds** | Chosen. It fails at the program's first connection, and at an upgrade with the sessions held. It looks at the variables of timers and listeners and of the lambdas in those, and at nothing else in the heap. |

It also refuses a program whose replay would have computed an equal value, which only has to read the field.

## What is left

A captured number, flag, enum or literal text cannot be traced to a field, and nor can a part of a kept value. Release 0.6.0 did not restore those either.

A change to a large collection now copies it. Each change already serialized it whole, which should cost more, but we have not measured the two.
