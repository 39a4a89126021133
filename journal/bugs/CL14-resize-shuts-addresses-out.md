# CL14. A resize leaves some addresses shut out

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A Stream that is confirmed during a long resize of the table can leave its address shut out.
After a move of 0.7 s, 4 to 7 of 200 addresses got no answer on a new connection in 25 s.

**Cause.** `OwedInput::declare` forgets the debt and then finds the filter busy. Only debts that are still owed are repeated.

**To try.** Repeat a withdrawal until the filter has taken it.

**What is unsound.** Keeping the withdrawal without prompting a repeat did not help.

**Test.** [`clients/resize_shuts_addresses_out.py`](../../tests/finds/clients/resize_shuts_addresses_out.py) shows it, and is expected to fail.
