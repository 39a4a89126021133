# T7. `close_notify` did not count as input, so a stream could forward it twice

Status: fixed

An independent test of TLS found it, by a model that had not written it. The end of a TLS input was forwarded to an upstream, the two
streams were confirmed one at a time, and a kill and a restored database followed. The upstream got it twice.

Other output waited for a snapshot only if that consumed bytes or held TCP's FIN. It now waits for one that holds anything new but output,
as [K4](K4-confirmed-separately.md) describes. `test_forwarded_output_waits_for_the_snapshot_that_has_close_notify` in `tests/tls/test_python.py` shows it.
