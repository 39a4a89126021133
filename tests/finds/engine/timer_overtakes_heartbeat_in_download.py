"""A session's idle timer overtakes its own heartbeats while the session reads a long reply.

The handler sends a download as the manual says: while room() is above zero, and then from
on_drain. It aborts a terminal that is silent for 3 s. The terminal's link carries 8 Mbit/s. It
reads all that comes at once, and sends a heartbeat every 0.5 s, each of which is acknowledged.
The download is 6 MB. There is no fault. With CONTROL=1 it is 60 kB, and the terminal goes on
sending heartbeats for as long.
"""
import socket
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Loader(Handler):
    def on_message(self, peer, frame):
        peer.set_timer(3)
        if frame.body.startswith(b"get "):
            peer.state = frame.body[4:]
            self.on_drain(peer)
    def on_drain(self, peer):
        size = min(int(peer.state or 0), peer.room)
        peer.send(b"x" * size)
        peer.state = b"%d" % (int(peer.state or 0) - size)
    def on_timer(self, peer):
        print("silent", peer.input.count(b"heartbeat"))
        peer.abort()
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Loader()))
"""
SIZE = 60_000 if kit.CONTROL else 6_000_000


def case(host):
    rig.sh("ip netns exec gw tc qdisc add dev eth0 root tbf rate 8mbit burst 20k latency 50ms")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    sock = rig.connect()
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.sendall(b"get %d\n" % SIZE)
    size, fate = 0, "open"
    for beat in range(60):
        (got,), (fate,) = rig.send_to([sock], b"heartbeat\n", 0.5)
        size += len(got)
        if fate != "open" or (size == SIZE and beat >= 14):
            break
    waiting = kit.lines(host, "silent")
    if not waiting and (fate != "open" or size != SIZE):
        raise rig.Unstaged(f"{size} bytes, {fate}")
    return not waiting, (
        f"the terminal read {size} of {SIZE} bytes and is {fate}; "
        + (
            f"its idle timer ran with {waiting[0][0]} heartbeats waiting in input()"
            if waiting
            else "no timer ran"
        )
    )


kit.run(case)
