# BL2. A service inherited the marks of a retired one that had its port on another address

Status: fixed

**Found by** an independent test of the store's admission, by a model that had not written it.

**How it showed.** The survivor's gateway was started on the retired service's directory by mistake, and was admitted. A new service on a third address was refused its first start.

**Cause.** The fix of [BI4](BI4-marks-lost-by-restart-or-detach.md) compared ports and not addresses, and a mark in a service's file passes for proof that the store is its own.

**Fix.** The saved marks have the address too. Where nothing shows that the two could not have been neighbours, as without ports or in a file from 0.5.0, a
service inherits only if it has no marks yet or already knows one of those stores.

That still gave a file from 0.5.0 to a neighbour which had yet to serve, and its first start was refused. A service that has a saved file of its own, and no marks, is no new name, and now gets none from such a file.
A service that is added later still does, since nothing tells it from the old one under a new name. Its first start then needs an acceptance.

**Tests.** `test_a_retired_neighbours_marks_stay_its_own` in `tests/server/test_doubtful_starts.py`, and `test_a_retired_services_marks_go_only_to_a_name_that_is_new` in `tests/releases/test_from_0_5_0.py`.

**Cost.** A service that changes its name and its address at once does not get its marks.
