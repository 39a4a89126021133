# AH3. An ended session's socket can answer a redial with its own numbers

Status: open

**Found by** the audit's trial `steps` (seed 134988), once, on an overloaded machine. The checker reports it as an ACK beyond what was durable.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md).

**How it showed.** A terminal aborted its session while the host was rebooting, and dialled again from the same port. The gateway resumed the old session, whose first ACK drew the peer's RST.
The next SYN, 0.77 s later, got a bare ACK. Its number was the old session's less exactly 2^30, and its sequence number was of neither session. The peer reset it, and its next SYN connected 1 s later.

**Cause.** By those numbers, it was the spliced socket's own challenge ACK, which left untranslated. So that socket had outlived its entry's end. That was not traced in the code.
[The shift](../shifted-numbers.md) kept the ACK from covering any byte, so the cost was one second.

**Test.** There is none, since it was seen once and its trigger is not known. One run of `tests/audit/run --seed 134988 --trials steps` on 0.6.0 did not show it, which is too few to close it.
