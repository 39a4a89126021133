# Y85. Any peer whose lines made a handler throw could fill the store for good

Status: partly fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A misdirected client connected 6,000 times in 12 s and uploaded junk. The store grew from 2 to 141 MiB, and memory after a restart from 79 to 292 MiB. No release had it.

**Cause.** Acknowledged messages that cannot be handled are kept as rows, and nothing limited those.

**Fix.** Steps count what each address has left in such rows (`Leftovers`). Once all of them take over 16 MiB, a new connection from an address that has left over 64 KiB is reset before anything of it is read or acknowledged. The log says so, and taking the rows ends it. Nothing is dropped, and open sessions go on.

**Wrong turns.** An earlier fix dropped a first message that threw. But it had been acknowledged, and nothing tells a stranger's junk from a payment that met a bug. Leaving a first message unacknowledged would not help, since one valid message gets past that.

**What remains.** Each further address can still add what its open connections hold, and a restart forgets who left the rows. A limit for all addresses would let a stranger shut every terminal out.
A limit for each IPv6 network was considered and not built, since one bad release would then shut out a whole fleet in one prefix. `junk_fills_the_store.py` with `KIND=many` is the expected failure.

**Test.** `test_an_address_whose_junk_fills_the_rows_is_refused_until_they_are_taken` in `tests/java/test_netty_strains.py`.

**Cost.** Terminals that share such an address, as behind a balancer, cannot connect until the rows are taken.
