# BP6. A Linux upstream that also writes to another socket has its backlog ended early

Status: partly fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A wrong answer with no mark, after one crash. Rule 3 of the server layer (P-order-4). The manual names only `MSG_EOR` (BJ6), but this takes plain `send()`.

**How it shows.** An upstream on 1 Mbit/s usually writes 40 or 1,000 bytes. In an outage it writes 10,000 messages of 40 bytes and then an answer. After each write it also writes to another socket, as an issuer does that serves two workers' links from one thread. After the restart the time-out ran at about the 2,900th message, 2.5 s ahead of the answer, and neither had a mark (3 of 3). It also showed with 200 ms and no limit on the rate, with other mixed sizes, and for a terminal whose writes all have 30 bytes.

**Control.** Without the other socket, the answer comes first. It also does for an upstream whose writes all have 60 or 100 bytes. Release 0.5.0 does no better.

**Cause.** When a thread's writes alternate between sockets, Linux closes a packet buffer after 17 of them. The backlog then consists of short segments with PSH, which pass for new writes.

**Fix.** None has held. The rule of [BJ6](BJ6-writes-kept-apart-end-a-backlog.md) was tried, and the time-out still ran first in 2 of 2 runs. A capture shows why: this sender waits for its own interface's queue and not for its congestion window, so its flights of three to five segments grow and shrink with our syncs. A busy link with nothing waiting looks the same. Ignoring short writes altogether would make every deadline 30 s late after each stall on such a link.

**Marks.** [Doubting all short writes](BW2-flat-flights-end-a-backlog.md) that follow a stall gave the time-out and the answer their marks, in one run. It also marked deadlines that had passed nothing, which `engine.senders` forbids. The narrower rule that was kept misses this sender.

**Test.** It is an expected failure among the long scripts, which a busy machine can hide. The finder's script is `two_links_end_a_backlog.py`.

**Since 0.6.0,** both have [the marks that follow a hold-up](../marks-from-history.md), which do not depend on the sender. The time-out still goes first, and has no mark if the backlog outlasts `doubt_seconds`. The script must hold with the default of that setting, and is still expected to fail without it.
