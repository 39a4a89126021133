# C10. A session that was judged `crashes_application` got no RST if its row was then deleted

Status: fixed

An independent test of streams found it, by a model that had not written them.
The rules say to delete the row once the session has ended, but only `Stream::resume()` reset such a peer. It stayed open until the hold time ended.

A stream that its own judging ends, which includes an unfinished TLS handshake, now ends its record and resets its peer at once.
`AMessageThatKeepsEndingTheApplicationCostsItsSession` in `tests/client/stream_rules_test.cpp` now makes no call of `resume()`.
