# TL10. A TLS 1.3 upstream that only read was reset after a restart

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A fast feed ended with `ENOBUFS` after 256 MiB, and the closed step listed messages that the upstream had read.

**Cause.** Each load began another 30 s in which all output was kept, and kept output counts as unacknowledged.

**Fix.** Nothing is kept for that reason once the upstream has acknowledged 16 MiB. See [TL5](TL5-late-refusal-lists-nothing.md). Since [GR1](GR1-ticket-passes-for-acceptance.md), an upstream that asks for a certificate needs `assume_acceptance` for that.

**Test.** `test_output_is_kept_for_a_silent_upstream_unless_its_acceptance_is_assumed` in `tests/tls/test_endings.py` failed before.

**Cost.** None.
