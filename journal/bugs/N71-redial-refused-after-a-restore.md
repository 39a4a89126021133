# N71. A terminal that dials again at its reset is refused while a restored gateway starts

Status: fixed

**Found by** a review of the tests, by a model that had not written them.

**How it shows.** `test_a_reset_is_a_finding_without_the_fault_that_excuses_it` failed in 3 of 16 runs at a load of 55 to 70. The files of two were kept.

In one, an old copy of the store cost all 30 sessions. Nine terminals dialled again within 3 ms of the first reset and were refused, and the first connection opened 1 ms after the last refusal.
The audit excuses a refusal only after a reboot, a late return or a bypass.

In the other, the gateway resumed every session from the copy, which was 54 ms old, so the test had no reset to judge. That is a fault of the test, whose trial does not wait for progress after the copy.

**Cause.** The workers end their sessions before any of them listens. Since the fix of [Q10](Q10-accepted-after-an-idle-gateway.md), the filter refused as soon as its own count of sessions was zero.
A sweep that fell between the last reset and the first listener had always closed the port too.

**Fix.** The daemon tells the filter when an owner becomes active. Neither the count nor a sweep then closes the port until the service listens, or one hold time has passed.
The audit's trial now waits 3 s after the copy.

**Test.** `test_a_gateway_that_resets_every_session_before_it_listens_gets_the_redials` in `tests/hosts/test_no_listener.py`, for the count and for the sweep. Each case failed without its fix.

**Cost.** Behind a gateway that starts and never listens, the port closes about 5 s after the last session's end, when its address is forgotten, and not within one second.
