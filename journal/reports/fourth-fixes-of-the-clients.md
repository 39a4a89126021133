# The last changes to the Netty channel

This was an independent test, by a model that had not written the code. It was short. I read the fixes of Y20 to Y24 and Y40 to Y49, and ran small Netty
servers against the real daemon. Each find ran on the new code, without its trigger, and at commit 6fc8108. To see which change brought it, I also ran
most cases with the channel's classes from just before the fixes of Y40 to Y49. Release 0.3.0 was not tried, because the build at hand had no Java library.
The causes come from reading the code.

## Finds

Each has a file in the journal and a test that is expected to fail.

| ID | What happened | 6fc8108 | Before those fixes |
|---|---|---|---|
| Y60 | After a lost race, a decoder with a set of 600 ids dropped a payment as a repeat. | Passed | Reset |
| Y61 | A lost race stopped a timer whose future was in a transient field, or left a watchdog that could not be cancelled. | Passed | Failed |
| Y62 | A lost race reset a session whose decoder loads a new list and puts a string in an attribute. | Passed | Passed |
| Y63 | A lost race reset a session whose codec notes the time of its last activity. | Passed | Passed |
| Y64 | A crash lost a decoder's sum in silence after another batch had ended. Y43 names this as its cost. | Failed | Reset, as promised |
| Y65 | A restart reset idle sessions whose decoder had answered from a task. | Failed | Passed |

A decoder with a static Gson that drops keep-alives is now reset by a restart too. The manual says so, and Y42 names that cost, so I did not count it.

## What held

- An earlier tester's switch ran twice for 30 s with races, kills and handovers. It answered 58,032 requests, and lost or repeated none.
- A saving codec that keeps to the manual ran four times for 25 s, with races and 40 kills in all. All 54,453 bills and running totals were right, and no session was lost.
- That codec numbered its answers in a field. The numbers were right with one step per connection. With eight they were not, and the manual says to read such a number
  in each step, so those two runs did not check them.
- A decoder that passes its messages on from a task kept its sessions through a kill.

## Leads

- I only read the changes to the library and to TLS (Y20 to Y24), and saw no fault. I ran nothing aimed at them.
- Y60 should also show with a small collection of objects that cannot be read, such as dates.
- A timer whose step loses a race runs again without asking whether it has been cancelled meanwhile.
- I did not try the fixes of Y45 and Y48.
