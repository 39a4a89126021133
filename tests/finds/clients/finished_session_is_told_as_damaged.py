"""A handler's session that both sides have closed in order must give its paused messages, and
then end as `finished`.

This is finished_stream_drops_messages.py on the server layer. Nothing fails, and the back end is
busy for 25 s, with a hold time of 5 s. With CONTROL=1 it is busy for 1 s.
"""
import os
import socket
import time
import kit
import rig

APP = r"""
import os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class Collector(Handler):
    def on_open(self, connection):
        connection.send(b"ready\n"), connection.end_output(), connection.pause_input(True), connection.set_timer(0.3)
    def on_timer(self, connection):
        connection.set_timer(0.3) if os.path.exists(sys.argv[2] + ".busy") else connection.pause_input(False)
    def on_message(self, connection, frame):
        print("handled")
    def on_close(self, connection, reason):
        print("ended as", reason.status.name, "with", len(connection.input), "bytes left")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), Collector()))
"""


def case(host):
    host.configure(service="hold_seconds = 5")
    host.start_daemon()
    open(host.store + ".busy", "w").close()
    host.start_python(APP)
    host.listening()
    sock = kit.dial()
    if (kit.line(sock), kit.line(sock)) != ("ready", "<closed>"):
        raise rig.Unstaged("no greeting")
    sock.sendall(b"sale\n" * 50), sock.shutdown(socket.SHUT_WR)
    rig.until(lambda: not rig.unacknowledged(sock), "the ACK of everything")
    time.sleep(1 if kit.CONTROL else 25)
    os.remove(host.store + ".busy")
    kit.said(host, "ended as")
    lines = host.log("app").splitlines()
    end = next(each for each in lines if each.startswith("ended as"))
    return (
        lines.count("handled") == 50 and "FINISHED" in end,
        f"on_message got {lines.count('handled')} of 50, and the session {end}",
    )


kit.run(case)
