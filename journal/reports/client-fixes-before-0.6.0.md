# An independent test of the clients' latest fixes

This test was made by a model that had not written the fixes. It read the changes since 253af765 to the Netty transport, Streams, Python and the examples, and ran five programs under the real daemon at 81c7eea2. It compared them with release 0.5.0, and three of them with an earlier commit. It was short, and ran no load.

## Finds

| Find | What happens | Runs that showed it | Control | 0.5.0 |
| --- | --- | --- | --- | --- |
| BU1 | Netty refuses new connections of a handler whose kept field points into its own kept map. | 2 of 2 | Passed once | Passes |
| BU2 | A restart writes a stored object into a service's map, so a new connection gets an old limit. | 3 of 3 | Passed once | Passes |
| BU3 | A large transient cache uses up the search for captures, so a listener settles 0 for 200. | 4 of 4 | Passed twice | Fails for all sessions |
| BU4 | A Python framing function that is wrapped for each call is doubted without end. | 2 of 2 | Passed once | Passes |

The manual can be read to forbid BU2's program. BU4 is minor.

## What held

- Four sessions that 0.5.0 had stored with BU1's program were resumed with the right totals by the new library.
- A handler whose transient field led to over twenty services and objects of the JDK and Netty, and to classes with a missing field type, served four sessions across a kill, in one run.

## Runs that showed nothing

Four first runs were not staged, because the scripts bound addresses that the rig lacks. Five runs of a first form of BU3's script passed, since it captured an object that was already loaded. BQ5's original script was not staged, because two of its nine forms are now reset as they open, which appears to be the intended refusal.

## Leads that were not tried

- A convicted Stream that stays busy on trial, perhaps with only part of a message, may keep all other convicted Streams waiting.
- With `HOLDFAST_NOTIFY=1` in the shipped units, the library feeds the watchdog for a Streams program that fed it from its own loop, which may hide a hang.
- A registry of sessions' kept objects in a service is searched only for the first session that is resumed.
- `SharedParts` watches a `Buffer`'s contents, but not its position or limit.
- The deaf peer's 30 s, the close during a resize, the example switch and the packaging were only read.
