# K30. Another program on loopback's egress hook stopped a local peer's resume

Status: fixed

A reading of the kernel's source found it, and a test confirmed it.

The filter stamps a segment that it has made for the socket in `tc_index`, and on loopback left it to
the hook's other programs. One that passes the packet makes the kernel overwrite that field. The filter
now passes such a segment itself, with the stamp in `tc_classid`, from which the kernel sets `tc_index`.

`test_a_local_peer_resumes_beside_another_program_on_loopback` in `tests/hosts/test_host_changes.py`
shows it. Other programs on that hook no longer see those segments.
