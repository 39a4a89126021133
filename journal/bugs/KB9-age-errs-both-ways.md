# KB9. An input's age can be too low or too high

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** An input's age omits its wait in the peer's buffer, and is too high just after a restart, so refusing by age errs both ways.

**Cause.** The host sees only when input arrives, and a withheld ACK or a zero window keeps input with its sender.

**To try.** Give both bounds, from the time since which the filter may have kept the peer waiting.

**Considered.** The filter now has that time, but asks a peer only while something waits. A peer without timestamps can therefore keep a backlog open for 30 s, and its next fresh request would count as old as the outage. So ages do not use it yet.

**The ledger's low ages.** Eight were traced, from five runs. In each, a frozen or lost table had dropped the request, and its age counted from the retransmission, 1 to 3 s later.

**Fix.** A segment from beyond a hole, or an empty one whose SEQ lies beyond it, proves that the missing input had been sent by then. The filter notes that time, and in a backlog the server layer dates that input by it. That cannot be earlier than the input was written. A read that goes on past that input keeps its own date, since its end may be new.

**What is left.** A request that is dropped and sent again with nothing in between looks exactly like a new one, and its peer is probed only while something waits. Dating all input of an open backlog from the table's change would refuse fresh payments for up to 30 s.
The same holds for input behind a zero window, since TCP does not say when a byte was written. So one number cannot be right for those, and a second bound would be a new interface. A frozen table could report each segment that it drops, but that was not tried. Streams do not use the new date.
Two of the ledger's seeds were run again on a machine that was far overloaded. They still had 85 and 100 ages that were too low, and one had four that were too high. Those were not traced.

**Test.** `test_a_payment_that_had_to_be_sent_again_is_as_old_as_its_peer_has_shown` in `tests/order/test_backlogs.py` failed before. `tests/finds/left/age_omits_the_wait_in_the_peer.py` shows what is left, and is expected to fail: a payment of 6 s had an age of zero.

**Cost.** An entry grows by 16 bytes, so the table's layout has changed.
