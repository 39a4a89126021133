"""S5. A record of 4 MiB is made of imitated record headers. Its own header is then damaged in the only
copy of the store.

The next start must deliver the record behind it within 3 s. With CONTROL=1 the record has zeros.
"""
import struct
import time

from case import CONTROL, run, start_python, wait_listening
from harness import wait_until

SIZE = 4 << 20
APP = r"""
import sys
from holdfast import *
class Keeper(Handler):
    def on_message(self, peer, frame):
        peer.append_record(frame.body)
        peer.send(b"ok\n")
    def on_records(self, records):
        if sys.argv[3] == "away": return 0
        print("records:", [len(each.data or b"") for each in records])
        return len(records)
print("starting")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], no_mirror=True, max_input=8 << 20,
                     framing=Framing.delimiter(b"\n", limit=8 << 20)), Keeper()).run()
"""


def case(rig):
    rig.start_daemon()
    app = start_python(rig, APP, "away")
    wait_listening(rig)
    peer = rig.connect()
    lines = peer.makefile("rb")
    unit = bytes(32) if CONTROL else struct.pack("<IIQQQ", 0, SIZE // 2, 1, 0, 5)
    for record in b"UPLOAD.." * 4 + unit * (SIZE // 32), b"seven..":
        peer.sendall(record + b"\n")
        assert lines.readline() == b"ok\n"
    file = wait_until(lambda: next((each for each in (rig.dir / "store").rglob("records*")
                                    if each.is_file() and b"seven.." in each.read_bytes()), None),
                      "a records file")
    time.sleep(8)  # The log's copy is erased by then.
    app.kill()
    with file.open("r+b") as damaged:
        damaged.seek(file.read_bytes().index(b"UPLOAD..") - 32)
        damaged.write(b"\xff" * 32)
    app = start_python(rig, APP, "back")
    app.wait_for("starting")
    began = time.monotonic()
    wait_until(lambda: "7]" in app.output(), "the sound record", 60)
    took = time.monotonic() - began
    return took < 3, f"the sound record came after {took:.1f} s"


run(case)
