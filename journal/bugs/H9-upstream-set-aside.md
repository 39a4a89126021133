# H9. One exception left an upstream deaf, while payments still went to it

Status: fixed

**Found by** an independent test of the changes in this release, by a model that had not written them.

**How it showed.** An upstream's first message after a restart made the handler throw. For a minute, payments reached the issuer
and none was answered.

**Cause.** The fix of [S9](S9-bad-release-with-upstream.md) made a session wait until another of its kind had passed, and a lone
upstream has none.

**Fix.** An upstream is reset after 2 s, as in 0.3.0, unless that callback has also thrown for terminals and passed for none.
`Server::upstream()` does not give a link that is set aside.

**Tests.** `tests/server/test_blame.py`: `test_an_upstream_that_throws_after_a_restart_gets_nothing_more_and_is_dialled_again`.

**Cost.** A bad release that hears only from its upstream loses that connection. With steps, where only a framing function can
throw there, `upstream()` still gives it for those 2 s.
