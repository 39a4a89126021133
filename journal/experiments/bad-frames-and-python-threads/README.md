# Four fixes that are not yet in the product

`fixes.patch` has each one's code, test and account. Apply it with `git apply`.

| Bug | What the patch does |
|---|---|
| BB7 | A Stream keeps its acknowledged messages through a malformed frame and a `roll_back()`. |
| BB6 | Python's `Server.run()` works on a thread that outlives the main one. |
| CL4, in part | Python's thread-local values last on every thread of a worker. One SQLite connection for several stores still fails. |
| CL5 | The example switch answers a repeated payment from a row, and neither debits it again nor reverses it. |

Each new test failed without its fix, and passed `.ci/repeat`. The patch was left out because the run of the existing tests ended too late, and with two
failures among 282 cases. Both were in `test_a_kill_at_any_point_of_a_payment_leaves_it_made_once`. One could not start the daemon, which was being
rebuilt at that moment. The other could not load the library, for the same reason.
