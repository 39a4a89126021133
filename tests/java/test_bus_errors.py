"""SIGBUS, which both the library and the JVM handle. A sanitizer would take it for itself."""
import os

from harness import HOST, PORT

from jvm import java
from tills import Tills, expect, send


def test_a_jvm_survives_a_file_of_records_that_is_cut_short(rig):
    site = Tills(rig)
    peer = site.connect()
    site.daemon.freeze()
    os.truncate(rig.dir / "control.sock.gateway.records", 0)
    send(peer, "say served")
    expect(peer, "served")


def test_any_other_bus_error_goes_to_the_jvm(rig):
    rig.start_daemon()
    program = java(rig, "BusError", f"{HOST}:{PORT}", rig.dir)
    assert program.wait(60) == 0
    assert "the JVM has reported the fault" in program.output()
