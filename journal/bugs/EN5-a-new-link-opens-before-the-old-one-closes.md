# EN5. After a crash, a handler gets a new link's `on_open` before the old one's `on_close`

Status: partly fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** The worker crashed once in an upstream's `on_close`. The callbacks then came as open, open and close, so the handler took its issuer to be down and declined every payment. It is [H6](H6-new-upstream-before-the-old-ones-end.md) again.

**Cause.** The order rested on the close being handled sooner than a new link could be dialled. After a crash, the close is put off for a second.

**Fix.** The engine holds a handler's `on_open` back while an ended link to the same address has not been closed.

**What was tried or rejected.** Dialling later would not cover a link that the last process had dialled and not yet stored.

**What is left.** The new link goes ahead once the old one's event has failed twice and is set aside, because a close that never succeeds would otherwise keep the issuer away for good. The late `on_close` has no mark, and can tell only by comparing ids or asking `upstream()`.

**Test.** The cases of `Links` in `tests/engine/endings_test.cpp`.
