# GW1. Accepting one worker's loss gave up the stores of all that were down

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** Three workers were killed, and one lost its store. Once that loss had been accepted, the two sound stores were refused as given up.
A new worker was also refused while another was down, and always if it had `stand_by`, so a front's parts could not use one command line for their first start.

**Cause.** [Admission](../admission.md) knew only the service's marks, and those do not say whose place an empty directory takes.

**Fix.** The gateway's directory already named each worker's store, and does so before that store has marks. The preflight now reads it.
A worker that has had a store is judged against that store alone, and gives up no other. A new worker ignores the other workers' stores, and is judged against the rest as any empty directory is.
A mistyped path has no such list, and is still refused.

A fifth mark for each store would have survived the loss of the gateway's directory. But a service has 248 places for marks, so it would have lowered the number of stores that keep theirs from 62 to 49.

**What is left.** Two processes that share a port and are no gateway still cannot both have `stand_by` at their first start (US6). A front's parts are a gateway, and [one command](../one-command.md) starts them.
Nothing tells the second from a standby with a mistyped directory, which would report that it is ready and then lose every session when the first is stopped.

**Test.** `test_an_acceptance_for_one_worker_spares_the_others_that_are_down` and `test_a_new_worker_starts_whether_the_others_serve_or_are_down` in `tests/steps/test_gateway.py`.
