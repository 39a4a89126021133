# W7. A terminal that redialled from its port during a handshake was locked out for 68 s

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it.

The kernel answers the new SYN with a bare ACK from what is left of the old connection, and the peer's
RST to that clears the way. The filter dropped that ACK. It now knows one by the unanswered SYN on its
flow. A request socket's goes out, since it acknowledges only a SYN. For TIME-WAIT the tombstone sends
its own ACK, whatever the socket's cookie. With no tombstone nothing says that TIME-WAIT's number was
committed, so the filter gives that socket the RST itself, and the peer's next SYN is answered. Turning
the ACK into a SYN-ACK was rejected, because TIME-WAIT would stay and pass for the new session's socket.

`tests/hosts/test_redials.py` shows it. Without a tombstone the connection takes one repeat of the SYN
longer than on plain TCP.
