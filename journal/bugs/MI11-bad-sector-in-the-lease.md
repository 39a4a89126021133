# MI11. One unreadable block in `lease` or `blame` stops the store

Status: open

**Found by** an independent test of the store and its mirror at 0.5.0, by a model that had not written the product.

**How it shows.** One unreadable block in the directory's `lease` or `blame` keeps the store from starting, although its mirror is sound.
Every start failed with an I/O error that named no file, and ten payments stayed in the store.

**Cause.** By reading, mapping the file throws, and the disk as a whole is found sound, so the copies do not change roles.

**To try.** Remake `blame`, and count an unreadable lease as a failed disk.

**What is unsound.** Replacing the lease would not fence its living holder.

**Test.** [`mirror/bad_sector_in_lease_stops_store.py`](../../tests/finds/mirror/bad_sector_in_lease_stops_store.py) shows it, and is expected to fail.
