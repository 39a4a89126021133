# The last fixes of the core and the daemon

This is an independent test, by a model that had not written the code. It read the changes to the protocol, the filter and the daemon from 82d184c to 40e12f5, and tried to
break them on the real programs, in network namespaces. A build of 82d184c served to tell regressions from older faults. The machine's load was 30 to 60.

## Finds

**Z80. The daemon's start cut off all loopback traffic.** This was a regression from the fix of Q84, which gave the loopback device's permanent neighbour entries a link-layer address of zero.
On a host whose loopback device has another address, no program could then reach 127.0.0.1, ::1 or the host's own address, even after the daemon had stopped. It showed in two runs of two, and not
with the usual address or with 82d184c. After its fix the case passes, and both entries are still permanent.

**Z81. Q80 remained if an ACK arrived after output had begun to take the other link.** Five terminals were receiving 60 kB each over a slow line when their route was withdrawn, and
the link or the address went too. The gateway restarted, and all five were reset at the end of the hold time, in three runs of three and also with 82d184c. They survived without the second link's default route, without the
replies, and without the restart. The filter credited an ACK for earlier output to the link of the latest segment. After its fix both forms pass.

**Z82. What is left of Q83 lasts longer than its account said.** These are the longest waits of 800 terminals, after an outage of 5 s in which a round trip of 30 ms grew.

| New round trip | Path | Longest wait in each run, in seconds |
|---|---|---|
| 46 ms | Up to 4 ms of jitter each way | 17.7, 19.6 and 4.7. With 82d184c, 18.3. With 46 ms throughout, 0.5. |
| 50 ms | Up to 8 ms of jitter each way | 29.0, 0.1, 4.0 and 3.6. With 50 ms throughout, 1.3. |
| 50 ms | Steady | 9.1 |
| 50 ms | 5% loss | 14.0 |

By my reading, a delay that hovers about the target lowers the rate without keeping it at its floor for the second that the fix needs. No session was lost.

**Z83. One worker that lets go of its store ends the wait for the others that are starting.** This is a small regression from the fix of N71. Two owners were active and neither listened yet. One released its
store, the other reset the last session, and the terminal's immediate redial was refused, in two runs of two. It was accepted if both stayed, and with 82d184c, which however refused it 1.2 s later.
`Owners::retire` clears a mark that belongs to the whole service. I showed this with the tests' own client of the library, and not with the gateway.

## What held

- **N95.** The finder's case passed in 18 rounds of 1,500 terminals. They included a second table loss, a resize, a kill of the gateway or of the daemon straight afterwards, and a router that drops what its connection tracking finds invalid.
- **A10 and Q85.** No session outlived its peer's RST in 13 rounds of 1,500 aborts, during a reload, a table loss or a start with a new size.
- **Q86.** The finder's case passed in 34 rounds of 40 terminals, in IPv4 and IPv6, also with two more kills or a table loss while solicitations were being lost.
- **Q80.** The finder's own case passed, before and after the fix of Z81.
- **Q83 on a slow link.** On an overloaded link of 1 Mbit/s, with queues of 0.3 and 2 s, the waits were as long as with 82d184c. Terminals with five retries timed out in both builds with the short queue, 70 in each. With the long queue one did, and none with 82d184c.
- **Q84 without IPv6.** The daemon starts and sessions resume.
- **Mixed loads.** A run of random faults with 15,887 sessions had no breach, and nor had one of table losses and resizes at the end of outages, with 5,735.
- **Upgrades.** A loaded host went to the new build and back, one part at a time, from 82d184c and from 0.3.0, although the entry's layout has changed. The checker objected to 9 and 41 resets before any reply. The four
  that I looked at had opened in an outage just before a table loss, which the documents allow, and two of those were under the old daemon.

## Only read

I did not run the fix of N70, or that of Q84 on Linux 6.1 with a full table. The gap of a microsecond between two generations of the filter was not staged, beyond the aborts above. V85 has no fix.

## Changed tests

My verdicts are in the last section of K66. Two tests had lost assertions that the product still met, and those have been restored.

## Leads

- After a table loss or an upgrade, the entry does not know when its link last changed. An ACK may then credit the wrong link again, as in Z81.
- `holdfast detach` deletes the loopback device's permanent neighbour entries even if the operator had made them.
- Since Q83's fix, the pacer may take most of another flow's standing queue for a longer route, and then overflow what is left. I did not try real cross traffic.
