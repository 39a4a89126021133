# TL13. An upstream's refusal of our certificate was often reported as a plain reset

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** About a fifth of 200 refused connections ended with `reset_by_peer`.

**Cause.** The upstream closes with our data unread, so a RST follows its alert. The socket's error ended the session before the alert was read.

**Fix.** While a refusal is possible, a reset is followed by one last read. A copy of the state decrypts that, so the stored input does not change. An
alert that comes with its RST during an outage reaches no socket, and still shows as a reset, with everything listed.

**Test.** `test_a_refusal_is_read_although_a_reset_follows_it` in `tests/tls/test_endings.py` failed before.

**Cost.** One read at such a reset.
