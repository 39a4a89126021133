# A further test of the core at 5c613f5

The scripts of its finds are in [`tests/finds`](../../tests/finds/README.md), and its loads were not kept. A label such as `P-store-7` is the tester's name for a promise.

This was an independent test of the filter, the daemon, bare Sessions and the reference gateway, by a model that had not written them. It used the unchanged programs on Linux 7.3, on three cores of a shared machine.
No run showed an early ACK or a wrong byte. There are four finds, which hang or lose sessions. One libslirp session's input ended early, at a FIN that the peer itself sent, and that is listed among the leads.

## Finds

| ID | What happens | Runs |
|---|---|---|
| BA1 | While exactly one byte or a FIN waits for its commit, our socket takes no ACK from a peer without window scaling. A bare Session's reply then stalls with no fault, and a frozen gateway with quick keep-alives resets live terminals. | 20 of 20 sessions, in 3 of 3 runs of each form |
| BA2 | A paced recovery leaves retries unanswered, and Linux terminals with `tcp_rto_max_ms=1000` give up on a link that drops nothing. The function at fault is one that CW1 names too. | 107 to 132 of 300, in 4 of 4 runs |
| BA3 | A Session that is destroyed after both FINs stays live in the table. It cannot be resumed, and is not reset at the hold's end. | 20 of 20, in 3 of 3 runs of each form |
| BA4 | After a crash, a Session whose `SO_RCVBUF` is about one unit of the window scale keeps a zero window. | 20 of 20, in 7 of 7 runs with five settings |

Every control passed.

## What was run, and what held

- **The record of requests and replies.** Four runs had 34,152 sessions, 124,192 replies and 4,092 payments, and 190,783 ACKs were judged. Their 38 episodes combined kills, freezes, upgrades, takeovers, failing disks, resizes, table losses, a flushed ruleset, deaths of the daemon and cuts of the link. One run also had loss, duplication and reordering.
  The checker was an earlier tester's. It reported four breaches. Two were second handshakes, and the one that I traced was the documented SYN-ACK probe to a terminal that had vanished. The others were waits of 4.2 and 35 s after table losses, which I did not trace. The longer looks like LG9 or LG10. Another 51 connections had no version at a table loss and were reset, as in K41.
- **Bare Sessions.** Seventeen runs had 14,873 sessions and 170 faults, and compared every byte and every ACK. Of those sessions 1,326 were libslirp's and 36 were lwIP's. I added threads, raw descriptors, Sessions that are destroyed and resumed in one process, FINs left to `close()`, socket options, takeovers and resizes.
  The hosts had tiny and huge buffers, SYN cookies, Fast Open, both kinds of ECN, quick keep-alives, short timers and conntrack. These runs gave the leads for BA2 to BA4, and met BA1 again. I read about 15 of their traces. Those that fitted no find looked like K33, K44 or N13, or were losses on the path, or are the first lead below.
- **Long stays in odd states.** With a checker of my own (`loads/dwell.py`), 1,150 terminals with mixed options left replies unread, split requests, filled the gateway's window or half-closed, through 32 faults. All 2,678 replies were exact, and nobody waited more than 0.5 s once reading again.
- **Holdfast at both ends.** A handler's 60 upstream links went to a protected gateway, on one host or two, and both ends failed together (`loads/both_ends.py`). In 88 rounds all 37,065 replies had the right number and CRC, and no link closed. The longest wait for two more replies was 4.4 s.
- **The input copy.** Pipelined uploads of 4,157 MiB in 79,264 requests met 132 kills, resizes and table losses, with copies of 1 to 32 MiB (`loads/copy_stress.py`). One of the two runs had IPv6, jumbo frames and a GSO limit of 185,000 bytes. Every CRC was right. The longest wait was 5.0 s, faults included.

Two runs could not be staged, because this `ip` lacks `tcp_usec_ts` and this kernel lacks netem. Nothing was run at full size, on other kernels or on earlier releases.

## Leads

- One libslirp terminal lost its final ACK and its first segment, and the gateway was killed. After a repeated SYN-ACK it sent a bare FIN at 1,460, and behind our zero window another at 0. The application then read an orderly end with no input. I did not repeat this, or compare it with plain TCP.
- By reading, BA3 also holds for a destroyed Stream, and for a socket that is in LAST-ACK or has timed out.
- BA1 should also hold for BSD-like stacks, which go back to SND.UNA behind a zero window.
- From memory, Linux does not spare a closed socket's retries behind a zero window. A terminal with a low `tcp_orphan_retries` that sends and closes in an outage should then give up, and `docs/peers.md` does not list it.
- By reading, a socket's keep-alives are absorbed while its entry is refilled. A table loss under a frozen gateway with quick keep-alives should therefore time its sessions out.
- By reading, another program that dials an upstream during an outage is refused if it draws a held session's local port.
- Microsecond timestamps are still untried.
