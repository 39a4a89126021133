# A daemon that may vanish at any moment

## Finding the running filter
Nothing is pinned, so the next daemon asks each tcx hook for its programs. Every map is bound to every
program, with a hash of the filter's ELF file beside them, so one program leads to all the state and
says whether it needs replacing. If two generations are attached, the newer is the truth: its tables
were complete before its first program went in.

On a quiet machine a first start took 1,148 ms and an adoption 122 ms. The guess was that the verifier
would dominate, and the programs are loaded in parallel for that reason. It was wrong: the slowest took
48 ms, while the kernel took 468 ms to allocate the session table and 465 ms for the input copy.

## One daemon in each network namespace
A lock file does not know about namespaces, and any user can take an abstract socket's name first. An
nftables table with the `owner` flag belongs to the namespace, needs `CAP_NET_ADMIN`, and is deleted by
the kernel with its process. It is the lock.

## When is an owner dead?
A killed process closes its sockets before its pidfd becomes readable, and with thousands of sockets a
replacement started at once would be refused or kept waiting. So when a second owner asks for a store,
the daemon reads `/proc`: SIGKILL pending for the process, or every thread exiting. Looking at the first
thread alone would bury a live process whose main thread has left. A test checks 200 times that a
process counts as dead the moment `kill` returns.

Who was fenced is kept in a file for each owner, not in the filter's table. Otherwise a frozen
predecessor could wake after the table was lost, and rejoin a store that a successor had since written.

## Noticing a forced detach
The kernel sends no notice when a tcx program is removed, so the daemon asks every 100 ms. Each question
takes the kernel's one lock for all network changes. With many daemons under test at once, at a load
average of 140, single questions waited 0.2 to 2.2 s and a reload that changed nothing took 12 s. Each
daemon was always in that queue, so the patrol was part of the cause. It now rests for twenty times as
long as its last look took, and a reload that keeps its tables asks less often. The rest was first capped
at 3 s, and a test then saw a session reset that had been idle for 2 s, because a breach is dated from
the last look. The cap is 0.5 s. What the rest gains was not measured apart from the changing load.

nftables cannot guard the way out, since its last hook runs before tcx. So after a bypass the daemon
keeps only the sessions that provably stood still: nothing uncommitted, and no data either way by the
socket's own clocks.

At first either hook's loss was settled that way. Deleting each under load showed what that cost:

| Hook deleted | Load | Acknowledged early | Reset | Wrong bytes or hanging |
|---|---|---|---|---|
| Ingress, with the same rule | 1,004 sessions, 504 busy | 0 | 504 | 0 |
| Ingress, now | The main job | 0 | 0 | 0 |
| Egress | 1,004 sessions, 504 busy | 136, and 183 after a splice | 504 | 0 |
| Egress | The main job | 1,029 | 25,567 | 0 |

Each figure is from one run on a busy machine. Input that misses the filter is dropped by the firewall,
so the ingress resets were needless, provided that the firewall stood all the while. Our first version
looked at the egress hook before closing the interface, which a script that removes both hooks in turn
could slip through. It now looks afterwards.

The daemon first restored the hook and then reset the sessions. One that was killed in between left a
sound-looking hook, so its successor kept sessions whose peers had dropped bytes that nobody had
committed. A note in `state_dir` would have mended that except on a full disk. Instead the order is now
the reverse: the interface is closed, the sessions are reset, and only then is the hook restored, so
the missing hook is itself the record. Resets are calls, which need the loopback device's hooks; if
those are gone too, only the two programs for calls go back first. One window is left: a hook that goes
while the daemon is already changing the hooks is noticed only by restoring it.

The egress case still breaks promise 1. We built none of these:

| Option | Why not |
|---|---|
| A second program behind ours, or a `tc` filter, that drops what was not rewritten | It runs for every packet, and does not help against a program that runs first. The former also goes with any tool that empties the hook. |
| nftables spoils each protected packet, and the filter mends it | It would fail closed in every case, but costs two writes a packet, and rules and filter would have to change in step on every upgrade and downgrade. |
| Attach by a pinned link, which a plain detach cannot remove | It needs bpffs, and root can detach a link too. |

## A flush beside a new interface
The independent check ran `nft flush ruleset` while the daemon was attaching to a new `eth0`. For 0.27 s
there was neither filter nor firewall: 8 connections got early ACKs and 4 got resets, and the daemon never
knew, since the thread that repairs the firewall was the one attaching. Restarting the network and the
firewall together is an ordinary thing to do. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Look for damage afterwards, and reset | Promise 1 would still be broken, and sessions lost. |
| Give our table the flags `owner` and `persist` | It would cost nothing, but Debian 12's libnftables does not know `persist`, and an older daemon could not take the table back. |
| Copy the guards into the daemon's own table only while it attaches | It misses a flush just before, and a frozen daemon. |
| **Keep that copy always** | A flush passes over an owned table. Each packet meets two more chains, and leaves each at its first rule. |

CPU was 1.12x `plain` before and 1.13x after, but the two were not run in turn, so the cost is not known.

The daemon's record of when the firewall was last damaged went with that, since it can no longer be
while a daemon lives. One that starts and finds no rules resets the sessions of any interface that has
gone, if another has no filter.

## A stranger on the port
A test in which another user listened on the port during an outage showed that they got no session, but
also that nobody did: every splice's `bind` failed. Keeping the port reserved with a bound socket was
rejected without being built, since it would also lock out an older gateway after a rollback. Instead
the library hands such sockets to the daemon, which binds them in TCP repair mode, and only to the address
of the session that they are armed for.

## The self-test's blind spot
It runs over the loopback device, so that it sends nothing to any host. Most firewalls accept all
loopback traffic, and there it cannot see a rule that would stop a real splice. `holdfast check` therefore
also warns about a ruleset that uses conntrack and never mentions untracked packets.

## Commands on a large table
`reset --all` on 250,000 held sessions sent every RST from one thread, on the one call socket that the
wake-ups also use. In a profile about half of that thread's time was the rig's own TUN device. Operators'
commands now have four call sockets and as many threads. Three runs of each, at load averages of 32 to 51
on 32 cores, took 3.7, 4.2 and 5.5 s before, and 0.9, 1.3 and 1.7 s after.
