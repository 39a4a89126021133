# A1. TIME-WAIT locked out a terminal that redialled with a lower timestamp

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it, with no
fault at all. It has the cause of [R5](R5-redial-into-time-wait-in-an-outage.md), and
[W7](W7-redial-during-a-handshake.md) has the fix. `test_time_wait_gives_way` in
`tests/hosts/test_redials.py` shows it, with and without a tombstone.
