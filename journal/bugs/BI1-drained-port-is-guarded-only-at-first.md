# BI1. A drained port is guarded only for its first seconds

Status: fixed

Found by an independent test of the operator's tools and procedures, by a model that had not written them, at 8d182c93.

- **Kind:** security. It is a remainder of OP2, which is marked fixed. 5c613f5 has it too.
- **Promise:** P-sec-1, and the manual's "no other local user's listener gets any". OP2's account says that the port stays guarded until the drain is cancelled.
- **Trigger:** the user `nobody` listens on the port 20 s into a drain. With `HOW=slow`, 80 of the 100 sessions are still live.
- **Seen:** that user read and answered 20 of 20 requests, in 4 of 4 runs of each form. After 9 s it did so in 6 runs and got none in 4, and after 13 s it got none in 2. The runs that held had begun the drain 1.5 s later after the gateway's start.
- **Control:** the user listens 1 s into the drain, as OP2's own script does after 2 s, and gets none (4 runs). One more control printed no verdict, probably because of BI10.
- **Cause, by reading:** `hf_is_from_impostor` guards only an address that is in `hf_listeners`. `ListenAddresses::update` erases an address 5 s after a sweep has found its listener closed, unless a session is held or an owner is disconnected. A calm daemon sweeps every 10 s, so the guard ends after about 5 to 16 s. Counting a drain in `is_waiting` should cure it, but would widen BI9.
- **Script:** `drained_port_is_unguarded.py`.

**Fix.** The daemon keeps a drained service's addresses until the drain ends. The first test of OP2 had listened at once, and so within the 5 s.

**Test.** `test_a_drained_port_stays_guarded_when_its_last_listener_is_long_gone` in `tests/daemon/test_security.py`.
