# G5. Another user who bound the port cost held sessions

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found two ways.

While a lost table was being refilled, a held terminal's segment reached the stranger's listener, and
the filter let the kernel's RST out because the socket was an ordinary one. It now keeps back the RST of
any listener until the table is whole.

Connections that the filter had accepted were offered only to an owner that listened, which one whose
bind had failed never did. The library now declares an address that it could not bind because it was in
use.

`tests/daemon/test_security.py` shows both:
`test_a_strangers_listener_resets_no_session_while_the_table_is_refilled` and
`test_a_stranger_who_binds_the_port_in_an_outage_gets_no_new_connection`. The fix costs nothing.
