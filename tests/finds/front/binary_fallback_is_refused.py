"""TA7. A Modbus server does not answer, and the file's fallback is the exception 0x83, 0x0B.

The terminal must get that, with its request's transaction number. With CONTROL=1 the fallback has
no byte above 0x7F, and the request has the fallback's number.
"""
import struct

from kit import CONTROL, TCP, comes_true, read_for, run, start_server, wait_listening
from harness import HOST
from harness.network import endpoint
from harness.rig import program

NUMBER, FUNCTION = (0, 0x03) if CONTROL else (0x1234, 0x83)


def exception(number):
    return struct.pack(">HHHBBB", number, 0, 3, 1, FUNCTION, 0x0B)


def case(rig):
    start_server(rig, lambda *_: None)
    rig.start_daemon()
    (rig.dir / "front.toml").write_text(
        f'listen = "{endpoint(HOST)}"\nprotocol = "modbus"\nstore.directory = "store"\n'
        f'[backend]\n{TCP}timeout_ms = 200\nfallback_hex = "{exception(0).hex()}"\n')
    front = rig.spawn(program("holdfast-front"), "--config", rig.dir / "front.toml")
    assert comes_true(lambda: not front.running() or "passing messages" in front.output(), 20)
    if not front.running():
        return False, front.output().strip()
    wait_listening(rig)
    terminal = rig.connect()
    terminal.sendall(struct.pack(">HHHBBHH", NUMBER, 0, 6, 1, 3, 0, 1))
    got = read_for(terminal, 2)
    return got == exception(NUMBER), f"the terminal got {got.hex(' ')}"


run(case)
