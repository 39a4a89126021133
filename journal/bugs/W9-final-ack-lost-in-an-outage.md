# W9. A terminal that dialled in an outage hung if its handshake's last ACK was lost

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it, with a
protocol in which the gateway speaks first.

The filter's own SYN-ACK has no request socket to repeat it, and the daemon repeated only those that
left within a second of the owner's death. It now repeats each one at 1, 3, 7, 15 and 31 s of its own
age, if it left before the outage ended, and once after each loss of an owner and at its own start. The
filter passes over a handshake whose listener lives, since the kernel repeats that.

Repeating at all times was rejected, because a SYN cookie has no request socket either, and a flood
would be multiplied.

`test_a_lost_final_ack_is_asked_for_again_at_any_time_in_an_outage` in `tests/hosts/test_no_listener.py`
shows it. The daemon reads the handshakes up to ten times a second during an outage and for 31 s after
it, with at most a twentieth of one core.
