# Flat maps and prefetching

`flat-maps-and-prefetch.patch` applies to 0530f598, and needs Boost 1.81's headers. It finds lines and slots in flat maps, and fetches all of a session's objects at once when its socket reports an event.
That stands in for one record for each session. Build it with `-DCMAKE_CXX_FLAGS=-fno-semantic-interposition`. The test suite was not run on it. [The cost of a request](../../cost-of-a-request.md#one-record-for-a-session) has its figures.
