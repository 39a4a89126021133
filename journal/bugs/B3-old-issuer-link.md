# B3. After its issuer had moved, the example switch left payments charged and declined

Status: fixed

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** The ISO 8583 switch was upgraded with a new address for its issuer while 20 payments awaited their answers. The
old link was reset at its first approval, and all 20 terminals were told of a time-out.

**Cause.** A stored connection whose address had left `upstreams` had no index, so its steps looked like a terminal's, and the
example resets a terminal that sends an answer.

**Fix.** The library gives such a connection the size of the list as its index, so the unchanged example relays its answers. The
example takes both addresses for one issuer, and sends a reversal to the current one.

**Tests.** `tests/java/test_switch.py`: `test_an_answer_on_the_old_link_is_relayed_after_the_issuer_has_moved`.

**Cost.** None.
