# W4. The daemon repeated SYN-ACKs that were less than a second old

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it. A
libslirp terminal that dialled just after a restart got its SYN-ACK twice, and libslirp then leaves a
gap in its stream. That defect is libslirp's, but a plain server sends no repeat on a link that loses
nothing.

The repeats were timed from the owner's death. [W9](W9-final-ack-lost-in-an-outage.md) has the fix, and
`test_no_syn_ack_is_repeated_within_a_second` in `tests/hosts/test_no_listener.py` shows it.
