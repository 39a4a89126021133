# The health page

Under release 0.4.0, five hosts ran under Prometheus with the shipped rules, and four had a fault that terminals felt.
No alert fired in 100 s. A freeze of 4 s left no log line and changed nothing in `status`. The daemon saw only the
table, and the table cannot show a hung step, because a step's input is committed when it arrives.

Two more rules on the old metrics caught three of the four faults. The fourth needed the library's own figures.

## How the figures travel

| Option | Why not, or why |
|---|---|
| A metrics port in each gateway | Each worker and standby needs a port, and a frozen one answers nothing. |
| A message to the daemon each second | It costs a system call, and an old daemon refuses an unknown message. A frozen loop's last word is up to a second old. |
| Room in the commit page or the version records | Both are formats on which the promises depend. |
| A page that the library makes | The daemon would have to check its size, seals and file system before each mapping. |
| **A page that the daemon makes and seals** | No owner can shrink it, so a read never faults. It comes with the welcome, and only if the hello asks, so either side may be older. |

Publishing takes about 21 ns a turn, and counting a commit 15 ns (three runs of a loop on one thread, on a busy machine).
Both take a mutex. I first mapped each new page over the old one, to need no lock, and gave that up untried, because I expected
ThreadSanitizer to report it. An idle loop now wakes four times a second, which is how silence comes to mean a freeze.

The page has no lock and no sequence number. Each word stands alone, and the daemon clamps it. Waits are given by their
beginnings, so that they grow while the loop is stuck. A thread of its own reads the pages every 100 ms, because the daemon's
main thread can wait for seconds on the kernel's network lock.

## One cause for each stall

After a freeze or an outage, all waiting input is old, and the sync under way seems slow. So those two waits count only from the
loop's return. A wrong guess showed in the first trial with 4,000 terminals: one look found a socket that had no date yet, and
`why` reported that messages had waited 5.4 s. `verify` would have taken a sound release back for that. A wait now cannot begin before a look that found none.

A program on streams has no loop of ours. Its page counts only commits with input and with output. If that count stands still for a second, the
daemon looks in the table for uncommitted input, with at most 1% of a core. A busy program thus costs no scan. The price is that on a large table a short stall can
fall between two scans, if some other owner is idle.

## The cause of a reset

A ring of causes in the page would overflow in a mass reset, and be lost with the daemon. So the cause travels as the reason of the
abort call, and stays in the tombstone. An old library would read an unknown reason as `gone`, and might then offer input that was meant to be dropped.
Owners and version records are therefore still told `aborted`. An old filter turns the new reasons into `aborted` by itself.

## Alerts

With the new rules, each of the four faults raised an alert and the healthy host raised none (one run). Counting the fall in sessions is not enough, since
terminals that are reset dial again at once. So `HoldfastResetsSurged` counts resets against the number of sessions. A reason that any peer can provoke, such as
`bad_message`, is left out of the rule that fires for a single session.
