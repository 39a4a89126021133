# TC4. An early reply passes an output rule that drops by user

Status: open

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at e519cf87.

**How it shows.** In an outage the host's output chain gets `meta skuid USER ip daddr TERMINALS drop`. With 600 sessions in the store, 20 of 20 waiting terminals still got their replies. With 200, which are spliced first, none did.
A rule by address, a route, a routing rule by user and an IPsec policy all stopped the early replies too.

**Cause.** A segment that the filter makes belongs to no socket, so no rule by user matches it. Before early replies, such segments had no payload.

**Test.** `tests/finds/early/reply_passes_a_rule_by_user.py`.
