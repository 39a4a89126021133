# O5. With protection turned off, the gateway has no upstream for an hour

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

It is [S11](S11-plain-has-no-upstream.md), found a second time. Every payment was refused for as long as the test watched, even after `holdfast reset`.
The fix and the test are the same.
