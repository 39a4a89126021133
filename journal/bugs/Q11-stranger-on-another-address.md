# Q11. Another user's listener on another address cost a fallback its SYN cookies

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it, with a listener on 127.0.0.1
and the service's port. The fix of [M3](M3-fallback-loses-syn-cookies.md) compared only ports. A stranger's
listener now counts only if it overlaps an address on which the application listened, since the filter drops
SYN-ACKs nowhere else.

`test_a_strangers_listener_on_another_address_costs_the_fallback_no_syn_cookie` in
`tests/daemon/test_security.py` shows it.
