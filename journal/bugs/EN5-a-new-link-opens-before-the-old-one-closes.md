# EN5. After a crash, a handler gets a new link's `on_open` before the old one's `on_close`

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** The worker crashed once in an upstream's `on_close`. The callbacks then came as open, open and close, so the handler took its issuer to be down and declined every payment. It is [H6](H6-new-upstream-before-the-old-ones-end.md) again.

**Cause.** The order rested on the close being handled sooner than a new link could be dialled. After a crash, the close is put off for a second.

**Fix.** The engine holds a handler's `on_open` back while an ended link to the same address has not been closed, however often that close fails. Only `order_limit` ends the wait. Then `on_open` has `may_overtake()`, and the late `on_close` has `overtaken()`.

**What was tried or rejected.** Dialling later would not cover a link that the last process had dialled and not yet stored. A first fix let the new link go ahead, unmarked, once the close had failed twice.

**Test.** The cases of `Links` in `tests/engine/endings_test.cpp`.

**Cost.** Without a limit, an `on_close` that always fails keeps its upstream away until the program is mended.
