# One command for the front, and a store that ends with the boot

## The problem

A front of eight parts with a standby was sixteen processes, sixteen units and two command lines (US6). A translator that keeps nothing
still needed a disk, because a store in a tmpfs was refused after every reboot (US5). Both came from an attempt to adopt 0.6.0 for servers that exist.

## The supervisor

| Option | Verdict |
|---|---|
| A target unit that wants one unit for each part | It helps only under systemd, and the number of parts would stand in two files. |
| The supervisor of `serve()` | It owns one directory of `store-N` folders, hands stores between workers, and runs handlers. A gateway's parts have fixed seats and need none of that. |
| A child that executes the program again | A part that is restarted after the package or the file has changed would differ from its siblings. |
| **A forked child for each part** | Chosen. The file is read once, and a restart costs no exec. |

The library already tells systemd when it is ready and when its loop hangs. So the supervisor gives its parts a `NOTIFY_SOCKET` of its own, and has no second
protocol and no second rule for hangs. It does not go by missed heartbeats, which a starved machine also causes. A frozen part is known from `waitpid()`.
One that is frozen through a control group of its own is therefore left to a standby.

Standing by is now the default, so one line serves for every start. A mistyped directory is still refused beside a running front. For the same reason, two
servers that share a service and are no gateway still cannot both stand by at their first start.

A part that refuses to start does not end the others, since one lost store would otherwise cost every session. But the supervisor then never reports that
it is ready, so an upgrade by `systemctl restart` stops there, before the old front is touched.

**What went wrong.** With the new default, 5 of the front's tests failed in one run. A standby has a high-water mark a moment before its gateway's directory exists, and the
workers' side had gone by the mark. The back ends had met the same, and both now share one wait.

## The volatile store

An empty directory is refused because the service has marks of a store that nobody serves. The marks outlive a reboot on purpose.

| Option | Verdict |
|---|---|
| A volatile start accepts any empty directory | Setting the option would give up a durable store, and a mistyped path would lose held sessions. |
| A volatile store has no marks | The same within a boot. |
| Take any store in a tmpfs for volatile | The loss would be nobody's decision. |
| The daemon does not save such marks | It cannot tell a key's kind, and earlier daemons would save them anyway. |
| **The store notes its boot in one more mark** | Chosen. A later boot's start erases all of its marks. |

So the lost store decides, and not the new one. The marks are erased and not merely given up, since eight parts would fill the 248 places in seven reboots.
The directory must be in a tmpfs. On a disk the files would outlive the marks, and a sync there costs what it always did.
