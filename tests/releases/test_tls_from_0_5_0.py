"""Live TLS sessions go from the gateway of release 0.5.0 to this one, and back."""
import sys
from pathlib import Path

import pytest
from harness.rig import Rig
from test_order_with_0_5_0 import old_programs

sys.path.append(str(Path(__file__).parents[1] / "tls"))
from tls_site import Site  # noqa: E402


@pytest.mark.parametrize("version", ["1.2", "1.3"])
def test_requests_under_way_are_answered_by_the_other_release(rig: Rig, version: str) -> None:
    site = Site(rig)
    with old_programs():
        gateway = site.start_gateway()
    capture = rig.capture()
    mid_record, mid_message, download, waiting = terminals = [
        site.terminal(version) for _ in range(4)]
    for goes_back in (False, True):
        record = mid_record.socket.records(mid_record.frame(3000))
        mid_record.socket.tcp.sendall(record[:1000])
        frame = mid_message.frame(40_000)
        mid_message.socket.sendall(frame[:-1])
        download.send(reply=1_000_000)
        for each in terminals:
            each.socket.wait_acknowledged()
        gateway.kill()
        waiting.send()
        if goes_back:
            with old_programs():
                gateway = site.start_gateway()
        else:
            gateway = site.start_gateway()
        is_old = "release-0.5.0" in str(Path(f"/proc/{gateway.pid}/exe").resolve())
        assert is_old == goes_back
        mid_record.socket.tcp.sendall(record[1000:])
        mid_message.socket.sendall(frame[-1:])
        for each in terminals:
            each.exchange()
    for each in terminals:
        capture.trace(each.socket.tcp).assert_only_stalled()
        each.finish()
