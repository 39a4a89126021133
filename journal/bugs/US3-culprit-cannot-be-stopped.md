# US3. An operator could not end the crashes that a message caused

Status: fixed

**Found by** a trial of adopting 0.6.0 for existing gateways, by a model that had not written it.

**How it showed.** After `holdfast reset` of the culprit, its message crashed the gateway again a minute later. `status` and `why` did not name it, and no command showed its bytes.

**Cause.** An acknowledged message outlives its connection, whoever ends that. Only the log said which it was.

**Fix.** [`holdfast set-aside`](../finding-the-deadly-step.md#the-operators-word) lists, shows and discards such events. An operator's reset keeps a guilty message as a row. `status` names the peer, and `why` has the kind `set_aside`.

**Tests.** `tests/steps/test_set_aside.py` and `tests/server/test_set_aside.py`.

**Limits.** A reset does not reach a step that has moved to another worker, which needs a discard. The command does not know of Streams, or of callbacks that throw.
