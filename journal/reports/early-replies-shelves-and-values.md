# An independent test of early replies, shelves, the seal, the PROXY protocol and Netty's values

A model that had written none of the code tested e519cf87 and the commits up to f166fcfb, for 70 minutes on four cores of a busy machine. All of it ran on the real kernel.

## What it found

| Part | Bugs |
|---|---|
| Early replies | [TC1](../bugs/TC1-delivered-early-reply-is-listed.md), [TC4](../bugs/TC4-early-reply-passes-a-rule-by-user.md), [TC8](../bugs/TC8-witness-gets-a-terminal-banned.md) and [TC9](../bugs/TC9-early-replies-overrun-a-link-that-has-narrowed.md) |
| Netty's migration of what 0.6.0 has stored | [TC2](../bugs/TC2-empty-array-is-not-migrated.md), [TC3](../bugs/TC3-records-components-are-not-converted.md) and [TC6](../bugs/TC6-record-loses-an-inherited-field.md) |
| Netty's copies of messages | [TC10](../bugs/TC10-own-http-response-is-refused-again.md) |
| Shelves | [TC5](../bugs/TC5-crashing-release-cannot-go-back.md) |
| The seal's sleepers | [TC7](../bugs/TC7-sleeper-seems-gone-in-a-table-loss.md) |

TC1 and TC7 came from asking what the application is told about a session that has no socket, since the random loads judged only what the terminals got. TC9 and TC10 came from running the scripts of fixed bugs again, which the gate does not do.
That took six minutes with twelve at a time, and is worth repeating after any change to a recovery.

After their fixes, the scripts of TC1, TC2, TC6, TC7 and TC8 held. That of TC9 lost 0, 2 and 26 of 900 terminals at 6b7a5b18, in three runs side by side.

## What held

The loads are in `tests/finds`. Some runs slowed each splice down by 0.2 to 1.5 ms, so that faults fell between an early reply and its splice.

| What ran | Size | Result |
|---|---|---|
| `shelves/load.py`: kills, stops that are cut short, standbys, damaged, old and missing files, a full disk, 0.6.0 and back | 26 runs, with 474 faults, 401 of them with shelves | No wrong state, and no reset unless both copies were harmed. None of 59 searches found dead data. |
| `shelves/forks.py`: old, copied and forked stores, with starts that are killed or frozen at a chosen write | 18 runs, 14 of them with the seal. 746 starts were refused, and 575 were not. There were 130 takeovers and 96 accepted losses. | No number came twice, and no session went on from a wrong state. It did not count how many starts were sealed. |
| `shelves/bystanders.py`: pushes, closes and timers for idle sessions in a recovery, also under the daemon of 0.6.0 | 13 runs of 12 recoveries | All held. Four more runs, with table losses, found TC7. |
| `proxy/load.py`: HAProxy, three workers and redials, with and without TLS | 7 runs, two of them direct, with 154 faults | Every address and number was right, and no reversal passed its payment. |
| Silent, half-sent and 64 KiB PROXY headers through kills and table losses | 1 run | They held nobody back, and were finished afterwards. |
| 7,000 dials in an outage, with a daemon's restart, a resize or more kills | 8 runs | All were answered once, within 3 s of the return. A table loss reset the 4,096 that had been accepted (K41), and a table of 6,000 reset the excess. |
| An upstream that refuses our certificate late, in TLS 1.2 and 1.3, through kills and takeovers (GR1) | 7 runs, with 69,927 payments | Each was read by an accepting link or listed, and none was both. |
| Marks after eight kinds of hold-up, and `put_time_out()` through four kinds of outage | 1 run | All input was marked after each hold-up, and no row came early. |
| Steps that abort, close and push while their sessions are being spliced | 24,000 sessions | Each effect and each closed step came once. |
| Replies that the path had lost, after the fix of TC1 | 18 cases of 10 sessions | All were listed. |
| Stateful firewalls that drop or reject, and output rules by address, route and IPsec policy | 19 runs | All held, apart from TC4 and TC8. |
| The scripts of fixed bugs in `engine`, `mirror`, `again`, `ledger`, `core` and `tls` | 232 cases | 216 held, one showed TC9, and 15 were not staged in the tester's partial build. |
| Those in `netty`, at f166fcfb | 52 cases | 47 held, one showed TC10, and four were not staged. Two of those, for NT13 and for NT24 with `KIND=version`, also fail to stage in a whole build. The first keeps a mutable object, which is now refused. |

Two runs of `shelves/load.py` and three of `bystanders.py` first failed by the scripts' own mistakes, and held with the same seeds once those were mended. The first took a reply from before the damage as proof that a session had survived it.
The second forbade listing a reply whose ACK came just before a kill, which the manual allows.

## The ledger's load

It ran 30 times, with 530 faults, 2.3 million requests, 162,000 early segments and 66,000 redials that met waiting input. No byte was wrong, no payment was made twice, and no session was lost. Only 12 runs had no breach of any kind:

| Breach | Runs | What is known |
|---|---|---|
| A wait of over 3 s with no fault on | 10 | Not traced. The cores were shared with other loads. |
| An age that was too low, by up to 4 s | 8 | Five runs had a resize (KB9). Seeds 121, 124 and 151 had none, and are not traced. |
| Deadlines over 6 s late | 7 | Not traced, as in [earlier runs](../three-seeds-of-the-ledger.md). With slowed splices and a fault every 3 s, some waited for 43 s. |
| Undelivered output, and its rows on the disk | 2 | A handler's upstream was reset, which leaves those by design. |
| An ACK for what was never sent | 1 | Five, to new connections just after a table loss on a lossy link. That looks like BO1, but no packets were kept. |
| A reversal that passed a payment with no mark | 1 | The link was cut, which looks like CF2, and the load turns the time of doubt off. |
| A gateway that died of SIGBUS | 1 | The tester had copied a library over the one in use. |

Power failures, the front and gateways of several workers were not tested.
