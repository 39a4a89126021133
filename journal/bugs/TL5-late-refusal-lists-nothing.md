# TL5. An upstream's late refusal of our certificate listed none of the messages that it never read

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A TLS 1.3 upstream was held up for 32 s before it checked our certificate, and then refused it. The closed step listed none of some
60 payments. [SR1](SR1-greeting-passes-for-acceptance.md) and [TL10](TL10-quiet-upstream-is-reset.md) come from the same rule.

**Cause.** [T4](T4-refused-certificate-seen.md) took any record, or 30 s of silence, as the upstream's acceptance. Neither shows that it has read our
last flight.

**The first fix,** in 0.6.0. The handshake notes whether the server asked for a certificate, and section 302 of the store keeps that doubt across restarts. Silence never
ends it. A ticket does, since RFC 8446 lets such a server send none before it has our Finished. So do `close_notify`, data that goes on for 30 s, and
the acknowledgment of 16 MiB, which no socket holds for a program that has not begun to read. The last two are inferences. A server that sends no
ticket gives no proof at all, and the copies must have some bound.

Talk is no sign at all from a server that has sent data before our Finished left, since it evidently talks without having read that. Such a server is sent a KeyUpdate that asks for one in return. It can answer only after it has read our
whole flight, so its answer is a proof.

**Rejected.** A record that follows the ACK of our first data is no proof, since Nagle's algorithm or a loss can delay a greeting for that long. Asking every server for a KeyUpdate would end the guess, but Mbed TLS ends a session at that message
(its issue 10881), and such a link would then fail at each dial. Keeping all copies until a refusal comes would hold up to 16 MiB of payments in the store for as long as the link lasts.

**What that left.** A server that is silent at first, and then talks for 30 s or three rounds without having read our Finished, was still taken to have accepted us. `greeting_upstream_loses_payments.py` showed it with `TALK=late`.

**An attempt.** [Asking every such server for a KeyUpdate](../experiments/stream-limits/README.md) left no guess from talk. But Mbed TLS 3.6.3 then ended each session before it had read a message, where it otherwise answered all of 30.
No rule that only listens can do it, since a server's data has the same keys and form before and after it reads our Finished, and KeyUpdate is the only question that TLS 1.3 lets a client ask.

**Fix.** [GR1](GR1-ticket-passes-for-acceptance.md) deleted the times and the counts. Only a server that talks without a ticket is asked for a KeyUpdate, and it stays in doubt until it answers. Mbed TLS without tickets needs an option.

**Tests.** `MayBeRefusedWhateverTheServerSaysOrAcknowledgesWithoutATicket` and `EarlyTalkers.*` in `tests/tls/channel_test.cpp` failed before.

**Cost.** That of GR1.
