# K59. Some pages say what is no longer true

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

The README's known issues have replaced the list of defects, and the pages were then read against each other. No promise was reworded. These sentences said what was never meant:

| Page | What it left out or got wrong |
|---|---|
| The drill | The TLS handshake's excuse no longer lasts 3 s. |
| Guarantees | Its list of undetected mistakes lacked two that other pages name. |
| Server | Steps have their own count of crashes, and a clean stop erases nothing if a successor wants the store. |
| Operations | Tickets stay readable in an encrypted store, and a rollback to 0.2.0 is the exception. |
| Library reference | Only releases that cannot talk to each other need upgrading together. A connection that the server layer reports as closed is over, whatever its code. |
| Java, `steps.h` | A process holds 64 fewer sessions than files. A commit checks the rows that were got or taken, and not those that were listed. |
| Peers | Its long waits are known issues, and not exceptions. |

A later reading held the pages on the library against the code. It compiled their examples, ran their commands and tried the advice on a newer s2n-tls. That found
[N90](N90-statement-revives-a-deleted-row.md), [N91](N91-stream-hides-waiting-messages.md) and a TLS policy whose meaning changes ([K13](K13-old-s2n-tls.md)). The other pages
were read against each other and the known issues, and only in places against the code. It found old sizes of the tables, a directory's purpose that left out the marks, and
entries of the changelog that claimed the whole of a fix that is partial.

Two entries of the journal pointed to text that has gone, and now say what happened. Otherwise old entries describe the code of their day.

A reading of 0.5.0's promises listed 21 more contradictions. Where the product broke a promise it was mended, as for the order of events, the roll-back of a release and the drain. These sentences were corrected:

| Page | What it left out or got wrong |
|---|---|
| Server, steps | Input can be acknowledged before its event, as soon as it is stored. |
| Server, configuration, commands | `abandoned = "drop"` can discard input that it has acknowledged. |
| README, hosts | An older kernel with backports may do, and is untested. |
| Integrating | Only C++ Streams and Sessions can follow a drain. |
| Performance | A fourth scenario lost sessions. |
| Library reference | Release 0.5.0 removed one C function. |
| Operations | What bars a return to 0.4.0, the size of the tables, and what `drop-state` may reset. |

**Left.** Where a page promises more than the product does, the page stands and the README lists the bug. Examples are the rehearsal's `drop-state` ([K41](K41-unclaimed-reset-at-table-loss.md)), a bad release
([K40](K40-bad-release-loses-sessions.md)), the host's set-ups ([K43](K43-host-set-ups.md)) and the required resume time on a shared link. No test can show a contradiction.
