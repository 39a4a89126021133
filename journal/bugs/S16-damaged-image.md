# S16. A damaged image is not reset, and its row is not reported

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** One flipped bit in an idle store left a session hanging for its hold time and a row gone, and the log said "resetting 0 sessions".

**Cause.** Recovery ignored damage to an id of which it had no image, and after a checkpoint the damaged entry is the only image.

**Fix.** Recovery lists those ids, and the server resets [the sessions that the store lacks](O15-newer-sessions-hang.md) before its first batch. The rest are logged as rows. That also keeps a
session whose first image is damaged from being offered as new while its batch's records survive.

**Test.** `test_a_session_whose_only_image_is_damaged_is_reset_at_once` in `tests/server/test_lineage.py`.

**Cost.** As O15's.
