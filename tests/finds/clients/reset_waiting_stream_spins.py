"""A Stream's stand-in must be readable only when pump() is due, so that a level-triggered loop
sleeps.

One request waits for a slow back end, and so a later connection from its address waits for its
turn. That connection's peer then resets it. With CONTROL=1 it does not.
"""
import time
import kit

APP = r"""
import select, sys, time
from holdfast import Framing, Owner, Stream
owner, streams, lines = Owner(store_id=1, port=7000), [], Framing.delimiter(b"\n")
owner.finish_recovery()
listener, turns, since = owner.listen(sys.argv[1]), 0, time.monotonic()
for _ in range(5_000_000):
    ready, turns = select.select([owner, listener, *streams], [], [], 1)[0], turns + 1
    if time.monotonic() > since + 1:
        print("turns", turns)
        turns, since = 0, time.monotonic()
    streams += (new := list(map(Stream, owner.process_events().accepted + owner.accept(listener))))
    for stream in [each for each in streams if each in ready + new]:
        stream.pump()
        stream.message(lines)  # The back end has yet to take it.
        if stream.changed:
            stream.confirm(stream.snapshot().version)
        if stream.error:
            streams.remove(stream)
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks = []
    for _ in range(2):
        socks.append(kit.dial())
        socks[-1].sendall(b"pay\n")
        time.sleep(1)
    if not kit.CONTROL:
        kit.reset(socks[1])
    time.sleep(4)
    turns = max(
        int(each.split()[1]) for each in host.log("app").splitlines() if each.startswith("turns")
    )
    return turns < 1000, f"the idle loop made up to {turns} turns a second"


kit.run(case)
