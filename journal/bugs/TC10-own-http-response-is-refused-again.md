# TC10. In Netty, an HTTP response of the program's own subclass resets the upstream again

Status: open

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), which ran the scripts of fixed bugs again at f166fcfb.

**How it shows.** As in [BQ4](BQ4-own-http-response-resets-the-upstream.md), the upstream's step writes a subclass of `DefaultFullHttpResponse` that has no field. None of five terminals got its response, and the issuer's link was reset at each answer.
The manual of 0.6.0 allows such a class, and nothing refuses it at the start. The changelog had no step for it, and now has.

**Cause.** BQ4's fix moved the copy into an object of the message's class through JNI, and went with [the search of the heap](../netty-values.md).

**Test.** `tests/finds/netty/own_http_response_resets_the_upstream.py`.
