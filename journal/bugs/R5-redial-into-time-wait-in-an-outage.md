# R5. A terminal that redialled in an outage got no answer if the gateway had closed first

Status: fixed

An independent test of the whole system under load, by a model that had not written it, found it. Linux
after 6.12 sends TIME-WAIT's ACK with the old socket's cookie, and the filter absorbed it as that
socket's. [W7](W7-redial-during-a-handshake.md) has the fix, and `test_time_wait_gives_way[outage]` in
`tests/hosts/test_redials.py` shows it.
