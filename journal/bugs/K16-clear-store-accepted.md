# K16. An encrypted store can be replaced by a clear one

Status: fixed

**Found by** the project's own documents, which admitted it; an independent test of the operator's procedures then reproduced it.

**How it showed.** A clear store was put in the place of an encrypted one, and its records went to the back end.

**Cause.** A forged clear store and a first encryption are the same input.

**Fix.** Under a key, a store that has been used without one is refused unless `encrypt_clear_store` is set. The heads of the logs are checked before anything changes. Recovery checks again, by the last
authentic batch, since a forged head can name any key, and for records files with no log.

**Tests.** `Encryption.AClearStoreIsRefusedWithoutLeaveWhateverIsForgedAroundIt`, and `test_sessions_live_through_getting_a_key_and_changing_it` in `tests/server/test_store.py`.

**Cost.** The procedure for a first key needs the option for one start.
