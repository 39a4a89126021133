# S3. Upstreams with one address change places in a restart

Status: fixed

This file is also the account of E6, E17, S11, S17, O5 and the upstream's part of O4, which had one cause.

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** A server had eight upstreams with one address. After a kill, `upstream(0)` to `upstream(7)` were the
connections that had been 0, 5, 3, 1, 4, 7, 6 and 2. Whatever belongs to a connection, such as a logon, went down another.

**Cause.** `Upstreams` took a slot to belong to any stored link with the slot's address, in the order of a hash table. It also
had two tests for whether a slot was taken. Adoption asked whether the link was ending, and dialling asked whether it
existed at all. So a link that could never serve again kept its upstream from being dialled.

**Fix.**
- One function, `can_serve()`, says whether a link holds its slot. It does not if it is ending, if its ticket is foreign, or if it is
  protected and the server is plain.
- A session's origin, which is saved with it, now has its place among the upstreams with its address. It takes two bytes that were
  reserved, so the format keeps its number and 0.3.0 reads such a store. A session that 0.3.0 stored has no place. Those fill the free
  slots in the order of their ids, so they can move once, at the upgrade, as they did at every start before.
- Steps ask `Upstreams::index_of()`, and no longer search by address. A closed step thus has its own connection's index.
- A stored session whose address has left the list used to pass for a terminal's in steps. Its steps now give the list's size as their
  index, and the start logs it.
- An attempt to connect is given up after 4 s, or after the time between attempts if that is longer.

**Options that lost.**
- Saving the index in the list is simpler, but swaps two twins as soon as another upstream is put ahead of them.
- Refusing repeated addresses would strand the stores that have them.
- I first meant to close a session whose address has left the list. But `close()` drops acknowledged input, and even a half close lets a release
  with a mistyped list destroy what a rollback would have saved. It stays open until the upstream or the application ends it.

**Tests.** `tests/server/test_upstreams.py`. All six fail at 0.3.0. `test_upstreams_with_one_address_keep_their_places` is this bug's.

**Cost.** An upstream whose handshake takes over 4 s is reached only if `longest_retry` is longer than that. The opened step of an
upstream's new connection can now come before the closed step of its old one.
