# GR1. Payments to an nginx that refused our certificate were in no closed step

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** With nginx 1.22 and `ssl_verify_client on`, 58 to 68% of the forwarded payments were in no closed step (4 runs, of 667 to 1,600 payments). The links ended as "closed in order" or as reset.
HAProxy and Node.js lost none (2 runs each). An expired certificate would have lost payments at each redial.

**Cause.** [TL5](TL5-late-refusal-lists-nothing.md) took a ticket or `close_notify` as acceptance. RFC 8446 only says that a ticket follows our Finished. nginx lets OpenSSL finish every handshake, tickets included, and then looks at the
result and closes in order. It does the same in TLS 1.2, where we had taken the server's Finished as acceptance.

**Fix.** Only the upstream's data shows acceptance, and only data that follows a sign that it has read our flight. That sign is its Finished in TLS 1.2, and a ticket or a requested KeyUpdate in TLS 1.3. `tls::Verdict` has the states.
The inferences from three answers, 30 s of talk and 16 MiB of ACKs are deleted. A link that ends without the proof is logged.

| The upstream | What happens |
|---|---|
| Sends a ticket and answers, as nearly all do | Its first answer ends the doubt. |
| Answers, and sends no ticket | Our next message asks for a KeyUpdate, and its second answer ends the doubt. |
| The same, but it ends in order before it has been asked | Its data counts, since a server that talks inside its handshake refuses with an alert. One that sent a bare FIN instead would deceive us. |
| The same, on Mbed TLS, which ends a session at a KeyUpdate | Its link ends at our second message, all is listed, and the log names the option. It needs tickets or `assume_acceptance`. |
| Never sends data | All is kept, up to a session's limit of 256 MiB. The link then ends with `ENOBUFS`, and all is listed. It needs `assume_acceptance`. |

**Rejected.**

- Waiting some seconds after the ticket is another guess, and a stalled nginx outlasts it.
- Taking any data as proof would bring [SR1](SR1-greeting-passes-for-acceptance.md) back.
- Asking every server for a KeyUpdate would also break Mbed TLS with tickets.
- My first version asked only once 1 MiB was kept, to spare Mbed TLS. That would have brought [BE3](BE3-answered-payments-are-listed.md) back: any upstream without tickets would have had thousands of answered payments listed, and a switch may reverse those.
- Asking a silent server does not help, since OpenSSL answers only with its next data.
- Forgetting the oldest copies of a one-way feed would bound the memory without a reset, but nothing tells a reader from a server that discards its input while it closes. That choice is the option.

**Tests.** `LateJudges.*` and `AskedChannels.*` in `tests/tls/channel_test.cpp` have the rule. `test_what_was_sent_to_an_nginx_that_refuses_our_certificate_is_listed` in `tests/tls/test_endings.py` runs Debian's nginx, and failed before in both versions.
The load that found the bug then had 82 refused links, and none of its 258 forwarded payments was missing (one run).

**Cost.** A one-way feed with a client certificate needs the option. So does Mbed TLS without tickets. If another upstream without tickets resets its link before its second answer, what it had answered is listed.
A session that 0.6.0 had already taken as accepted stays so.
