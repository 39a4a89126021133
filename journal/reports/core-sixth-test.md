# The core at 8d182c93: handlers, steps, the store, upstreams, TLS and bare Sessions

This is an independent test of the core, by a model that had not written it. It read most of the changes since 5c613f5 to the engine, the host, the store and TLS records, and ran the unchanged programs. One trial patch served only to confirm the cause of BG1.

## Finds

| ID | What happens | Runs | Control | At 5c613f5 |
|---|---|---|---|---|
| BG1 | An `on_close` that throws once is called again without its input, so acknowledged requests are lost with no row. | 6 of 6 | It held in 4 of 4. | It never called the close again (KB3). The fix of BF1 brought this. |
| BG2 | After a restart, `close()` drops an acknowledged request that waited behind a pause, with no row. | 5 of 5 | It held in 4 of 4. | It loses them too. |
| BG3 | A close that is tried again after the hold time and a restart has the reason `gone`, although the session finished. | 5 of 5 | It held in 4 of 4. | Steps have it too. |

## The load

`load.py`, with `load_app.py` and `disk.c`, is new. Sixty terminals pipeline requests of up to 200 kB, half-close, cut messages off and reset, and the gateway forwards a third of the requests to an issuer. The gateway is a handler on messages, a handler on bytes or a program on steps, with a separate mirror, and with or without TLS on both sides.

The checker takes from each peer's kernel what was acknowledged. Each such request must be handled once and in order, shown to the close, or kept as a row, unless the program had closed that connection. It also checks every reply, the single outcome of each payment, sign-ons, resets, the lists of unacknowledged output, the names of records and the store's soundness. It does not check the order between connections, the order of time-outs, or erasure.

The faults were these:

- Processes were killed, stopped, frozen, succeeded by standbys and taken over. The daemon was killed, the table was lost and the host was rebooted.
- The link was cut or lossy, the issuer reset its link, the program's database was down, and the back end left a backlog of records.
- Writes and syncs were slow, stalled, full, torn or failing. One copy was damaged, deleted or restored.
- Real ext4 and XFS disks were filled, died, were mended or replaced, and lost power together.

There were 23 runs, with 577 faults, 72,780 connections and 736,144 handled requests. Fourteen were clean, as were two short runs without faults. The other nine were these:

- Four lost acknowledged input while `on_close` threw, which is BG1. Two runs of that kind were clean with the trial patch.
- Two had a hold time of 10 s and showed BG3. One of them is among those four.
- Two changed back and forth to the library of 5c613f5, and lost the input of 179 and 65 connections. The eight that were looked at had a cut-off message or an abort, which matches that release's BB3 and KB8. The rest were not traced.
- Two left 4 and 9 terminals without a reset for 45 s after reboots. The eight that were looked at had met a second reboot about a second after the gateway's start. In six single reboots, all 40 terminals were reset within 0.91 s.

No run showed a wrong or repeated reply, a request that was handled twice, a lost or damaged record, an overtaken sign-on or an unexplained reset. Resets of a connection that had read nothing were excused with TLS or near a table loss (KB25, K41).

## What else held

- Three runs of the earlier `wire/chaos.py` on bare Sessions had 5,191 sessions and 37 faults, with IPv6, redials and table losses. They reported no early ACK, wrong byte or lost session. Three sessions without timestamps, on lossy links, stalled for 10 to 28 s.
- All 19 scripts of the fixed EN4, EN6, EN9, LG5, MI1 to MI4, MI8, MI13, MI16, MI17, TL6, TL9, TL10 and TL18 hold.
- EN9 did not return with downloads that ask block by block (`chunked_downloads_starve_long_requests.py`). In nine settings the long request waited 2.3 s at most.

## Leads

- By reading, BG1's path can also break the invariant in `Inbox::take_rest` and end the process, if a message had been framed before a timer paused its session.
- By reading, a release on steps, or on the library of 5c613f5, discards the input of a session that was stored with a thrown close.
- By reading, BG2 needs no restart if a handler declines whole requests without pausing, and needs no `close()` if it has no `on_close`.
- Among long failures of closes with restarts and table losses, one finished session was told as `no_record`, and one that its peer had reset as `aborted`. They may share the cause of BG3.
- After a reboot a session leaves the store before its reset is known to have arrived. A table loss in that second may leave a silent terminal waiting, as the second reboot seems to have done.
- Drains, `plain`, the inner mirror, changes of key and several messages of one connection at a time were not tried.
