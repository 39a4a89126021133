# BI3. A store that was given up for an empty directory was admitted again

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** The store's disk was away, so the operator accepted an empty directory. When the disk was mounted again, the old store served without a word.
A spent voucher was unspent, and 40 of 41 answered payments stayed in the hidden directory.

**Cause.** An empty directory gets new ids, so its batches never move the old store's marks.

**Fix.** That acceptance sets a mark for each store that nobody is serving, which refuses it until it is accepted in turn. It is then stale, and the stores
that stood in for it are given up. The mark repeats the store's last change, so the next opening voids it.
If the new stores have made no change but their first batch, the old one returns without an acceptance.

**What lost.** The first version refused the old store even if nothing had acted in its place, which `test_store_that_turns_up_within_the_hold_is_still_good` caught.
A mark from the path to its last store would miss a disk that was replaced at another path, and would confuse two containers with one path.
Raising the old store's own mark would call it an old copy, and would no longer tell its two copies apart.

**Tests.** `test_a_store_that_was_given_up_for_an_empty_directory_needs_an_acceptance_to_return` in `tests/server/test_doubtful_starts.py`.

**Cost.** A second gateway of the service that is merely down at the time is given up too, and needs an acceptance. The refusal says to start it first.
