# A9. An upstream never resumed while the host's input waited in a shaper

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it, with an
ifb device whose queue held 40 ms or more.

The SYN-ACK that the filter makes for a splice went through that queue, and the library gives a
handshake 20 ms, so each answer met a later socket. The filter now passes the SYNs that it has made
straight to the host's IP input, past other programs and filters on the hook. The firewall still sees
them. A longer patience was rejected, because `resume()` blocks its caller, and would do so for that
long for each peer that cannot be reached.

`test_an_upstream_resumes_while_the_hosts_input_waits_in_a_shaper` in `tests/hosts/test_host_changes.py`
shows it.
