# SP2. A dead owner's debt held a new connection back until the resume had ended

Status: fixed

**Found by** a study of where resume time goes in 0.6.0, by a model that had not written it.

**How it showed.** After a kill, one new connection waited 1.03 s for its turn, behind input that had long been handled. Three of five faults in a noisy run looked the same.

**Cause.** A worker can die between the batch that pays a debt and the call that withdraws it. If that session has ended, its successor has nothing to say about
it. Only the daemon's sweep forgave such a debt, and sweeps give way for up to 3 s while sessions are being resumed.

**Fix.** The daemon tells the filter which owner of each store has finished its recovery. When a worker looks at a debt, the filter applies the sweep's own rule.

**Tests.** `model.debts` explores the filter's unlocked reads, and fails without each of four parts of the rule.
`test_a_debt_that_the_successor_does_not_repeat_ends_without_a_sweep` kills the daemon once the successor has recovered.

**Cost.** One more map, so the upgrade from 0.6.0 moves the table. A look at a session that owes input makes up to two more look-ups.
