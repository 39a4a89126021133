# F10. `reset --state unprotected` missed sockets that are bound to an interface

Status: fixed

An independent test of the operator's tools, by a model that had not written them, found it, with
link-local connections among others.

The kernel finds such a socket only if it is given the interface. Every lookup and destruction of a
socket now has it, from the entry or from the kernel's own list.

`test_an_unprotected_link_local_connection_can_be_reset` in `tests/daemon/test_upkeep.py` shows it.
