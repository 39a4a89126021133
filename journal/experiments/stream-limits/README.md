# Attempts on the limits of Streams and TLS

Each patch applies to bab25a5b, and none is in the product. Each was run once, against its bug's test or script, and against a sound program.

| Patch | Bug | Its case | The sound program |
|---|---|---|---|
| `refuse-in-doubt.patch` resets a session whose predecessor died in its handler or its save. | [K9](../../bugs/K9-late-commit.md) | It passed. | Four tests of the Redis-protocol counter failed, and so did three in which a database's outage must cost no session. |
| `wait-for-all-processes.patch` withholds output while another process has an unconfirmed snapshot. | [K4](../../bugs/K4-confirmed-separately.md) | It passed. | After one worker had died in a save, another store's reply had not left in 10 s. |
| `move-the-socket.patch` gives the socket a new number, and leaves a dead end under the old one. | [K6](../../bugs/K6-stray-write.md) | It passed. | Removing the old number from an epoll set failed with `EPERM`, and the set went on reporting it. |
| `trust-after-reboot.patch` gives the messages of a row that has no record. | [KB7](../../bugs/KB7-ended-record-goes-early.md) | It passed. | A restored row gave two handled payments again. |
| `ask-every-server.patch` asks for a KeyUpdate wherever a verdict on our certificate is awaited, and infers none from talk. | [TL5](../../bugs/TL5-late-refusal-lists-nothing.md) | It was not run. | [`mbed_server.c`](mbed_server.c) ended every session with "An unexpected message was received". |
| `lock-present-pages.patch` leaves future pages unlocked if root cannot raise its limit. | [KB20](../../bugs/KB20-locked-memory-after-dropping-root.md) | It passed. | Secrets were found in mappings that were not locked. |
| `ended-tries.patch` gives an ended row rarer and rarer tries for 15 minutes, and reports `try_again` between them. | [BQ7](../../bugs/BQ7-short-outage-doubts-an-ended-stream.md) | The payment was posted within 20 s of the repair, but not within the script's 3 s. | See below. |

[`bad_message_in_an_ended_row.py`](../../../tests/finds/clients/bad_message_in_an_ended_row.py) watches for 45 s after a terminal has sent a bad message and reset its connection. Run it from the checkout's root.

| The program repeats `resume()` | Library | Deaths | Another address is served after | The same address |
|---|---|---|---|---|
| Never | As it is | 12 | 1.7 s | 1.8 s |
| Never | With `ended-tries.patch` | 18 | 1.6 s | Not served |
| Before it serves | As it is | 12 | 1.8 s | 2.5 s |
| Before it serves | With `ended-tries.patch` | 18 | Not served | Not served |
