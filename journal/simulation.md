# Simulation, model and fuzzer: what they found

## The problem

The protocol was written in one go, and its hard cases are coincidences: a crash between two calls,
on a peer with one particular window rule, with one packet lost. Tests on the real kernel run a few
hundred cases in minutes, against one stack. So the real headers run here between model endpoints,
at about 4,000 schedules a second on each core.

## Choices

- **A byte's value is its place in the stream.** A payload is `(origin, length)`, so a reader knows
  exactly which bytes it got, 2^32 apart included, and nothing is copied but the input copy.
- **Gigabytes go through the real code**, in segments of 2^29 bytes before the run proper. Shifting
  the fields of `Session` would have been shorter, but would have skipped the marks.
- **Faults are placed by counting steps, not by time.** Most steps of a resume or a commit share one
  millisecond, and a timed fault would seldom fall between them.
- **A reset needs a cause that the checker saw arise.** "Finished or reset" alone would pass a
  filter that resets everything. The causes are in one file, `causes.cpp`.
- **Planted bugs are text replacements in a copy of one header.** Only `filter.cpp` is compiled
  again for each. The first try at one of them broke the splice so that every schedule ran to its
  step limit, and the test hung for eight minutes; they now have a time limit.

## Protocol faults found

Seeds are those that showed the fault at the time. The scenario generator has changed since, so
most now draw another schedule; the planted bugs and `tests/protocol` keep the cases.

| Seed | What happened | Fix |
|---|---|---|
| 90663, 14564 | **Wrong offset.** With the table lost and the store rolled back, a segment that the peer had sent before the old table's last ACK or data reached it proved the old store. | No proof until the table is 2 s old. |
| 45761 | **Wrong offset.** A second table loss adopted a live but unproved socket as proved. | The library's record of the splice says whether it was proved. |
| 2353360 | **Wrong offset.** The network duplicated a keep-alive, which made two sightings of a store one byte stale. | Sightings are 450 ms apart. |
| 76395 | **Wrong offset**, caused by my first version of the quiet time, which ignored evidence against the store too. | Only evidence for it waits. |
| 340417 | **Two versions of the output.** The peer held old output beyond a hole. | SACK blocks past the store's end reset the session. Without SACK it stays open. |
| 701 | An endless loop inside one millisecond: the socket refused the made-up FIN for its TSval, and its answer drew another. | The socket gets its own echo. |
| 65396 | Deadlock. Each end thought the other's window shut, used an old SEQ, and dropped the other's ACKs. | A new ACK is taken from an old, empty segment. |
| 1347684 | A crash with the window full or paused: the resume told the peer nothing, so it waited for its probe timer. | `settle` reopens a tight window. |
| 232935 | A session closed while paused kept a zero window, and Linux held back its FIN until the tombstone had gone. | A tombstone's window is open. |
| 238359, 227437, 1787082 | After a table loss, the peer ignored the reopened window for its low SEQ. A BSD peer crawled at one byte in 5 s. | One-byte probes, unproved sessions and tombstones also raise the SEQ. |
| 1236392 | The socket took an ACK from a segment that the filter thought old, so a mark was refused. | The filter's window starts no later than the socket's. |
| 41426 | After an adoption, the RST of a socket that had closed in order passed for a crash. The real kernel showed this first, now and then: the model application had hidden it by resuming again. | Adoption is told of the FIN, and the model treats such a hold as a failure. |
| 343867 | A session proved while held kept its earlier deadline. | The proof renews it. |
| 34729 | Six resets in 4 s were all lost in a blackout, and the idle peer never learned. | They repeat until the peer answers, 40 times at most. |
| 78859 | A peer whose final handshake ACK was lost sent only keep-alives, which did not count. | They complete the handshake. |

The first 20,000 schedules gave 5,833 failures, most of them faults of the models. Three
looked like the protocol's and were not: Linux takes a remembered TSval of zero for none; an
overflow in the model dropped a segment that began before the socket's start; and drawing initial
numbers near the wrap made two handshakes share one. Seed 10602312 showed a
new handshake because the model listened before it resumed, against the documented order. I also patched `completes` for a SYN-ACK with
no SYN on record, and took that back on reading that the eBPF side already refuses it.

Reading the code against the RFCs and the kernel found six more: no challenge ACK for a bad ACK
number, a tombstone not renewed by a repeated FIN, the Accurate ECN bit left on a SYN, a TSval
remembered past the wrap of a microsecond clock, a FIN believed inside received input, and a packet
stamp that any classic tc filter erases. The fuzzer found one overflow, in extending a hold. RFC 9293
and Linux 6.12 were read; RFC 7323, 2018 and 5961 were not to hand in full, so their rules come from
RFC 9293's restatement, quoted clauses, Linux's implementation and memory.

## Narrower excuses

At first one lost packet or table let an impatient peer give up for the rest of the run, and one lost
packet excused an `unproven` reset. `causes.cpp` now ties each excuse to the retries or the hold time
that the cause touched. The first version failed 64 of 100,000 schedules, most of them through its own
faults: it counted the answers of a stale store, and started the half second at a retry that was lost.
A million schedules then left 87 failures.

| Count | What happened | Result |
|---|---|---|
| About 70 | A session proved while paused refused the data that it had just invited, with a SEQ that a strict peer ignores. | Fixed, and planted as `paused_proof`. |
| About 15 | After a table loss, a strict peer's last window came with a SEQ beyond the new table's lead. | Open; excused for just that state, and listed in `docs/standards.md`. |
| 2 | A strict peer held output up to its window's edge beyond a hole, so no SEQ was new. | Cannot be closed; listed there too. |
| 1 | Seed 989157: a FIN that lay beyond a hole at an adoption was never noted, and the closed socket's RST passed for a crash. | Open. The session is held, and can be resumed. |

## What fresh seeds still find

Each range of seeds was used once for a count, and then for mending.

| Seeds | Failures | State of the code |
|---|---|---|
| 4 million | 8 | After the first two million had been mended. [Three were mended](rebuild.md#outbidding-a-lost-table) in turn. |
| 6 million | 13 | |
| 12 million each from 1100000000 and 1200000000 | 48 | Before all that follows. |
| 24 million from 1400000000 | 11 | With the first six fixes below, and the first two corrections. |
| 20 million from 2000000000 | 8 | With all but the last fix. |
| **20 million from 2100000000** | **4** | With all. |

In that last run 16,514,493 schedules finished and 247 ended in a blind spot. Another 3,485,256 ended with
a cause, 338,551 of them because the ticket was lost with the table and the peer timed out before its reset.
The four failures are the seeds above 2100000000 under [what is left](#what-is-left). The ranges differ by
chance, so expect 2 to 4 in ten million.

### Mended

| Seed | What happened | Fix |
|---|---|---|
| 1105951357 | **Wrong byte.** A new socket starts at the peer's FIN, and is given it a moment later. A keep-alive's garbage byte came in between, and was read as input. | The filter answers a lone byte in the place of a committed FIN. |
| 1204743198 | **Wrong offset.** With the witness lost, keep-alives proved a store one byte stale while the session was held and no probe went out. That was wider than the listed blind spot. | The second sighting must follow a probe. |
| 503606304, 902262770 | A crash came between a retry and the socket's zero window, which cost a peer one of three retries. | Behind a shut window the filter answers a retry that brings nothing new. That rule had been kept for adopted sockets (502580254). |
| 1201427325 | One crash and no loss. An old segment showed a window that ended inside the output, so the lead was set there, and never again. | A lead that is not past the output is set again. |
| 901249019 | An adopted socket had closed, so the peer's first word was not noted, and glimpses went on until its retries ran out. | The first word counts without a socket. |
| Aimed only | A glimpse shuts the window with no new SEQ, and the next retry got none for half a second. | Any retry behind a shut window gets one. |
| 1415716086 | **A hang.** Adoption guessed the peer's window, and a crash made the session forget that the first word was to correct the lead. | That outlasts a change of owner. |
| 2008361463 | **A hang.** Adoption found the peer's window nearly shut, which kept the lead back, and the peer then only probed. | A probe shows the room. |

`experiments/simulation/aim.patch` draws such cases more often. Both columns have the corrected checker.

| `AIM` | Draws | Schedules | Failures before | After |
|---|---|---|---|---|
| `k` | Frequent keep-alives with a byte | 1,000,000 | 24 wrong bytes | 0 |
| `3` | Three retries, and faults during a stall | 1,000,000 | 138 | 14 |
| `h` | A crash just after a second table's adoption | 300,000 | 374 | 0 |
| `l` | As in [output beyond a hole](rebuild.md#output-beyond-a-hole) | 1,000,000 | 4 | 4 |

For `h`, setting the band again at every tick left 176, since the output had often gone before the tick.

### Where the simulation was wrong

All 20 planted bugs are still caught.

| Seed | Fault | Correction |
|---|---|---|
| 700896746, 501613854 | One count held both kinds of retry, so a zero window that the peer had taken was still owed when the table was lost. The commonest failure. | Each kind is judged by itself. The first seed is the second exception to promise 3. The second is the gap for a lost ticket, which had passed unseen for other peers and is now counted. |
| 901153395 | The hold time was counted from the crash, though the table had been lost before it. | With no entry it runs from the table's loss, if the application has also been away for over 20 s. |
| 1402650952 | An owner added output to an old store after the second table loss, and died without adopting. | With the witness lost, that is counted as the second blind spot. |
| 1413132415 | The model socket counted deferred retransmissions behind a shut window, and gave up. | It does not, as it already did not behind an open one. |
| 1404719301 | The model peer slept through the end of a stop of no length. | A stop lasts 1 ms at least. |

### What is left

These still fail.

| Seed | What happens | Why it is left |
|---|---|---|
| 2109457411, 2115290812, 1409103148, 1401172243, 1105415572 | The half second before a zero window starts again whenever a socket takes input, so also at a splice. A retry just then, or a reopening just before the next fault, costs one of the peer's last. Most have three retries and a lone FIN; 2115290812 has five, and spent three without a table. | Keeping the time for a FIN adds a test to every ACK. Keeping it for all input would shut the window at many an ordinary resume. Neither was tried. |
| 2114481199, 1423732500 | The first blind spot: with the witness lost, the peer held old output beyond a hole. Its ACK then passes all that we sent, and both ends stall with no reset. | The stream is wrong by then. A reset on such an ACK would give a stray segment that power. |
| 501419449, 2011886678 | The third: keep-alives prove a store one byte stale, with the witness and every answer lost. | Listed in `docs/standards.md`. |
| 901183135, 2010698466 | The store's output is rolled back between two table losses, and the peer ignores our windows for ever. | Only the lost table and the lost output knew its SEQ. Listed there too. |
| 1210323736, 1412157490, 2016636578 | After a table loss the lead is at the edge of a strict peer's window, and no new SEQ is left. | Listed there too. |
| 1206228358, 2015652722 | Loss, and a round trip longer than the gap between keep-alives, end a live session. | Plain TCP would fare no better. An excuse for late answers would cover too much. |
| 2114391485 | A paused session refused input, and after the pause the peer's own timer took 1.4 s to send it again. | Only the pace suffers. |

## The quiet time

It is the one fix with a cost: an owner that returns within 2 s of a table loss waits out the rest.
Two cheaper ideas were thought through and not built. An echo of our new TSval would date the peer's
segment, but only with timestamps, and a peer takes no TSval from the SEQ that a rebuilt session has
to use. A wait of two measured round trips needs a measurement that the lost table held. Without the
wait, the simulation finds a wrong offset within a second of running and Spin within 15 steps.

## The Spin model

Numbers are modulo 8, with a mark every 2 and a window of 2. Input has 339,552 states and output
890,207, with no error. Each fails without the store check, the marks, the proof or the quiet time;
without the marks the shortest failures take 41 and 47 steps, a whole lap. It first failed on an
honest store: presenting a store commits it, so a crash loop can advance without ever saving a mark.
The model saves one at each resume. The library saves one only at a commit, so an application that
resumes through a gigabyte and never commits would be reset after a table loss, not misled.

With the witness, the model also has keep-alives, segments that outlast the quiet time, output kept
beyond a hole, and output added before the proof. It holds in 315,720 and 1,613,198 states, and fails in
both directions without the witness.

## What they cannot see

- The eBPF code: checksums, offloads, maps, locks and the verifier. `filter.cpp` imitates its calls.
- The real library and daemon. The models follow their protocol, not their code.
- More than one session or owner at once, port reuse, and true parallelism. Only the gap in the
  middle of a copy is modelled.
- Real stacks. The strict family is written from descriptions of BSD and Windows. It has no RTT
  estimator, and the local socket ignores SACK blocks except to count duplicates.
- Corruption, fragments and forged segments, which only the fuzzer sends.
- The blind spots of `docs/standards.md`. They fail while [the witness](witness.md) is in force.
  Where it was lost, about 10 schedules in a million end in one; those are counted. The generator rolls a store back far more often than life does.
