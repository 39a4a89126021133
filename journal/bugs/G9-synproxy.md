# G9. Under SYNPROXY, sessions showed as protected and none resumed

Status: partly fixed

An independent test of permissions and limits, by a model that had not written them, found it.

`check` and `status` now name a SYNPROXY rule that may apply to a service's port, and say that no
session can resume under it. `test_a_syn_proxy_is_named` in `tests/hosts/test_host_changes.py` shows
that. The sessions still do not resume: the proxy answers the SYN that a splice replays, and shifts the
sequence numbers between the filter and the socket.

It is worse than that. The test turned out to fail at its first exchange, before any crash, and does so at 0.5.0 too, while plain TCP is served under the same rules. The cause was not traced; the socket's
[shifted numbers](../shifted-numbers.md) are the suspect. Nobody saw it because the mark excused any failure ([KB44](KB44-expected-failures-excuse-anything.md)).

What is left is shown by `test_sessions_resume_behind_a_syn_proxy` in `tests/known`, which is expected to fail.

A cure would have to hide the replayed SYN from the host's rules, which Holdfast never does, or have the filter
answer the proxy's cookie. The socket's numbers would then be shifted twice, and after a table loss only conntrack would know the
second shift. Neither was built.
