# BE3. Payments that an upstream answered long ago are called unacknowledged, and its FIN is told as a reset

Status: fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** regression; a wrong answer. 5c613f5 does not have it.

**Promise.** docs/steps.md: a listed message may have arrived only if its ACK was lost or came just before a crash, and the list is where a switch reverses. The new text in docs/tls.md admits the longer list for steps, but neither a handler's rows nor the changed reason.

**Trigger.** plain use. A TLS 1.3 upstream checks our certificate and sends no tickets (nor does Holdfast's own server). It answers 200 payments within its first 30 s, and later closes with a bare FIN.

**How it showed.** after 35 idle seconds, the closed step lists 200 of 200 (3 of 3). After 3 s, a handler's log says that 200 are kept as undelivered rows (3 of 3). The reason is `reset_by_peer`. On 5c613f5 there are none, and the reason is `tls_truncated` (6 of 6).

**Control.** with tickets there are none, and it is `tls_truncated` (6 of 6).

**Cause, by reading.** `Channel::decrypt` ends `awaits_verdict_` only at data that comes 30 s after the first, however many exchanges there have been. `StreamCore::last_acknowledged` returns the start of the kept output, so `tls_verdict` no longer sees that only `close_notify` was unacknowledged.

**Possible cure.** list what TCP acknowledged only if the session ends with an alert or with no data, or take several alternations of request and answer as proof. Use TCP's own offset in `tls_verdict`.

**Script.** `answered_payments_are_listed.py`, also with `MODE=handler IDLE=3`.

**Fix.** Three answers, or a FIN after data, now show that an upstream has taken our certificate. Since [GR1](GR1-ticket-passes-for-acceptance.md), a KeyUpdate takes the place of the three answers.

**Test.** `AskForAKeyUpdateOnceTheServerHasTalked` in `tests/tls/channel_test.cpp` fails with the fix taken out. The test of the FIN beside it was not seen to fail. The script failed before the fix, and holds for steps and handlers after 3 idle seconds.
