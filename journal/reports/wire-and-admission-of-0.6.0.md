# A test of the changes to admission and to the wire

This is an independent test of admission and the wire, by a model that had not written them. It took about twenty minutes on a busy machine.
Comparisons with release 0.5.0 ran at the same time on the same cores. The causes come from reading and from the kernel's counters, and no patched build confirmed them.

## Finds

- BL1. An empty directory that stood in for a store is admitted again, after a backup of that store has been accepted in its place. 40 of 40 answered payments were lost unreported, in both runs.
- BL2. A service inherits the marks of a retired one that had its port on another address. It then admits that service's store, and a new service is refused its first start. A file of marks that 0.5.0 left goes to every service. The release has none of these faults.
- BL3. After a quick restart on a path of 300 ms, downloads of 4 MB take 11 to 17 s. The release took under 4 s for 19 of 24, and 9 to 11 s for the rest.
- BL4. CO7 remains for sessions whose table was lost before the upgrade. The release loses them too.
- BL5. When pacing ends after 6 s on a narrow link, 74 to 121 of 900 terminals with `tcp_retries2=5` are lost, in five runs. The release lost 26 in one of five runs, and none in the others. With a user time-out of 30 s instead, this build lost 2 and the release 252, in one run each.

## What held

- Two loads behind a NAT began on the release and upgraded the daemon, once under a running gateway and once in a hold. One had an input copy of 1 MiB, and the other 1% loss. In 362 sessions, 8,286 replies and 13 faults, no byte was wrong and no session was lost.
- Four sequences of upgrades, table losses, resizes and restarts kept all of 130 idle, busy and keep-alive terminals behind a forgetful NAT. A fifth showed BL4.
- The daemon was rolled back to the release with a full input copy, and all 400 sessions were kept. The release kept a copy of 2 MiB in place of the configured 1, and logged that.
- Four backups of hard links were put back, by a rename or by a copy. One lacked records and was refused. Three were current, were admitted and lost nothing.
- Downloads through 3 s of total loss and then 5% loss were about as slow as with the release.

No early ACK showed as a lost or wrong byte. The ACKs on the wire were not compared with the commits directly.

## Unclear runs

Four pairs of mixed loads filled a link of 3 Mbit/s through an outage of 18 s. Both builds had waits of 13 s or more, up to 32 s with this one and 25 s with the release.
With `tcp_retries2=5` this build lost 21 sessions and the release 27. With 8 retries and a user time-out, this build lost one uploader in three runs, and the release none.

## Leads

- A backup of hard links that a takeover has damaged, and that is put back by `cp -a`, has no real logs. By reading, `is_partial` admits it.
- `is_served()` gives false if the daemon does not answer, so an acceptance might give up a store that is being served.
- With `sack = true`, BL3's downloads took 9.1 s in one run, which was not compared with the release. At 200 ms the release was slow too, at 8 to 9 s against 11.
- lwIP, gVisor, the search with RSTs, reboots, standbys with `accept-loss`, and MI19 were not tried.
