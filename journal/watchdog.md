# Replacing a loop that hangs

## Problem
Nothing noticed a hung worker or a frozen gateway ([K29](bugs/K29-store-stops-as-a-whole.md)). In a trial on 0.4.0 its terminals waited for all 100 s of the run. An outside
watchdog's kill counted a quarter of a crash, so the request at fault was reset only at the twelfth, after 121 s.

## Decision
Each loop writes a *pulse* to shared memory: a count, and whether it is asleep, in the library or in a callback. That is two stores for each change of phase. An idle loop
turns four times a second. The supervisor, each standby and a thread that feeds systemd all judge the pulse with one class, `watch::Stall`.

A missing beat alone cannot be trusted, since a crowded host and a stalled disk look the same as a hang, and a wrong verdict sets a sound request aside. So after a quarter of the
limit the watcher asks `/proc` about the thread.

| The thread is | Asleep or in a callback | In the library |
|---|---|---|
| Stopped, or in a frozen control group | Counts | Counts |
| Sleeping | Counts, but only the process's processor time while another of its threads is runnable | Does not: it waits for the daemon or the store's writer |
| Runnable | Its processor time counts | A fifth of that counts |
| In an uninterruptible wait, or under a debugger | Does not | Does not |

A gap of over 0.5 s between two looks counts for nothing, so a gateway that is frozen whole and thawed kills no worker. The watcher notes a hang in the lease before it kills, and the
fault signals' handler notes a crash there. That is how the successor's `Blame` tells them from a kill. A freeze is blamed as a kill is.

## What lost
- **Acting only while input waits.** A prototype read that from a ring of the filter's, and replaced a stopped worker in 135 to 154 ms at a limit of 100 ms. The product has no such
  ring, and a frozen idle worker also owes timers and would stall its next request. Replacing it costs its terminals nothing.
- **A default of 1 s,** as that prototype proposed. A callback that is slow twice is set aside, so the default is 1.5 s, which leaves the other half of the 3 s for the recovery.
- **One pulse, in the lease.** A worker that hangs and is then fenced would have no watcher, and would spin for ever. So its own supervisor reads a second pulse.
- **Feeding systemd from the supervisor's loop.** That loop reads the disk, so a stall would get the gateway killed.
- **A standby that takes the frozen gateway's directory.** It only needs to restart its own workers meanwhile. The thawed gateway then stands by without a restart.

## Measured
Three runs each, with default settings and a load average near 50 on 32 cores. The time is from the fault until 100 terminals had all been answered.

| Fault | Served again after |
|---|---|
| A worker is stopped | 1.54 to 1.65 s |
| A gateway is stopped, with a standby | 1.74 to 1.77 s |
| A request hangs its callback: the longest wait of one other terminal | 1.58 to 1.69 s |

The first version missed the 3 s twice. With a default of 2 s a standby took 2.33 s here, but 3.1 to 3.4 s under a payment load. And a hanging request stalled the others for 4.3 s,
because the replacement ran it first and hung again before any reply had left. A suspect now waits for a second after the start.

## Cost
A callback that used to block for over 2 s, such as an `on_records` that waits for its back end, now ends the worker unless `hang_limit` is raised. A framing function that blocks
is not found, since it runs in the library's phase, and one that spins is found after five times the limit. A frozen control group is recognised by the thread's `wchan`, or by
[a thread that only ticks](bugs/FR6-keyed-gateway-stays-frozen.md) where `/proc` hides that.
