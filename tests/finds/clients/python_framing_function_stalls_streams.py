"""One terminal's upload of short messages must not stall the other Streams of a Python program.

The loop is the manual's, with a framing function. A terminal uploads 6 MB of messages of 40
bytes, while another sends one message at a time. The same upload is first made with
Framing.length(), and the other terminal's longest wait may not be both over 3 s and over five
times as long as it was then. With CONTROL=1 the second upload has Framing.length() too.
"""
import threading
import time
import kit

APP = r"""
import select, sys, time
from holdfast import Framing, IfTaken, Owner, Stream
owner, streams = Owner(store_id=int(sys.argv[4]), port=7000), []
framing = Framing.length(2) if sys.argv[3] == "length" else Framing.function(lambda data: 2 + int.from_bytes(data[:2], "big"))
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
for _ in range(1_000_000):
    select.select([owner, listener, *(each.event_fd() for each in streams)], [], [], 1)
    streams += map(Stream, owner.process_events().accepted + owner.accept(listener))
    versions = []
    for stream in streams:
        stream.pump()
        while frame := stream.message(framing):
            if frame.message[2:] == b"ping":
                stream.send(b"pong\n")
            stream.consume(len(frame.message))
        if stream.changed:
            versions.append((stream, stream.snapshot().version))
    time.sleep(0.02)  # The database's COMMIT.
    Stream.confirm_all(owner, versions)
"""


def longest_wait(host, framing, store):
    host.start_python(APP, framing, store)
    host.listening()
    uploader, other, longest = kit.dial(f"198.18.0.1{store}"), kit.dial(f"198.18.0.2{store}"), 0
    uploader.settimeout(80)
    upload = threading.Thread(
        target=lambda: (
            uploader.sendall((b"\0\x26" + bytes(38)) * 150_000 + b"\0\4ping"),
            kit.line(uploader, 80),
        ),
        daemon=True,
    )
    upload.start()
    until = time.monotonic() + 45
    while upload.is_alive() and (began := time.monotonic()) < until:
        other.sendall(b"\0\4ping")
        kit.line(other, 30)
        longest = max(longest, time.monotonic() - began)
    host.kill("app")
    return longest


def case(host):
    host.start_daemon()
    usual = longest_wait(host, "length", "1")
    longest = longest_wait(host, "length" if kit.CONTROL else "function", "2")
    return (
        longest <= max(3, 5 * usual),
        f"the other terminal waited up to {longest:.1f} s, against {usual:.1f} s with Framing.length()",
    )


kit.run(case)
