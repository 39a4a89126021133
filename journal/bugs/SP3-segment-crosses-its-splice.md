# SP3. A segment that crossed its splice waited for the peer's time-out

Status: fixed

**Found by** a study of where resume time goes in 0.6.0, by a model that had not written it. It traced one case, of 300 ms.

**Cause.** The new socket's SYN fixes where its input starts. A segment that comes between that and the end of the handshake is too late to be carried, and
the socket drops it.

**Fix.** If the filter has copied input past the socket's start, and the socket has acknowledged none of it, `settle` holds the session again. The library
then splices once more, and carries that input. It does so only once, and not for a session that no store has yet, which another worker could take in between.

**Tests.** `Splice.OneThatInputHasCrossedIsRedoneAndTheNextCarriesThatInput`, and `test_input_that_the_new_socket_drops_needs_no_retransmission`, whose peer never retransmits.
The simulation's application redoes its splices too.

**Cost.** A second socket for that session. The filter's counters show it as held and spliced twice.
