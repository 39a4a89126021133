# X40. A store that is moved to a second gateway loses its sessions to an empty one

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** A gateway with two workers was stopped, and its `store-1` became `store-0` of another directory. The first gateway was started again, and then a second on that directory.
The second was refused with "a live owner already has this store", and about half of 40 terminals were never served again. With one worker the first gateway does the same if records
wait in the moved store, and says that it lacks them. Release 0.3.0 serves all 40 in the case with two workers.

**Cause.** Since the fix of [V8](V8-lost-records-unreported.md), a missing store is made again with its old id (`StoreFamily::id_of` and `losses`). The empty one then owns the real one's sessions.

**A failed attempt.** The new store got a random id unless the directory was an old copy or records were waiting ([the patch](../experiments/moved-store/fresh-id.patch)). The move then worked. But the first gateway cannot tell a
store that was moved from one that was mislaid or deleted. When the mislaid one was put back in place of the new one, the payments that waited in the new one were gone with no report, since no mark led to them. A silent loss is worse than
this bug, which ends in a refusal with a message.

**Options that lost,** on paper. If the new store takes the next unused id of the directory, the second gateway derives the same id from the moved store, and takes it for a loss of its own. If each store derives the id of its
replacement, the moved store reports the first gateway's waiting records at every start. A sound fix needs a list of a directory's stores that is kept outside it, and a command that takes a store off that list.

**Since [stores are admitted or refused](../admission.md).** The first gateway is refused while the moved store is missing, and makes no other. Once the second serves that store, the
first starts without it. The test is `test_a_store_can_be_moved_to_a_second_gateway` in `tests/server/test_missing_stores.py`.
