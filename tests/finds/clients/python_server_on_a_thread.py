"""BB6. "`Server` is a single loop for a thread of your own" (docs/server.md).

The program starts Server.run() on a thread, and its main thread has nothing more to do. With
CONTROL=1 the main thread joins it.
"""
import kit
import rig

APP = r"""
import sys, threading
from holdfast import *
class Echo(Handler):
    def on_message(self, peer, frame): peer.send(frame.message)
def main():
    Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), Echo()).run()
thread = threading.Thread(target=main)
thread.start()
if sys.argv[3] == "join":
    thread.join()
"""


def case(host):
    host.start_daemon(), host.start_python(APP, "join" if kit.CONTROL else "leave")
    rig.until(
        lambda: host.procs["app"].poll() is not None
        or rig.sh("ip netns exec gw ss -Hltn sport = 7000"),
        "a start",
    )
    if (status := host.procs["app"].poll()) is not None:
        return False, f"the program exited with {status}: {host.log('app').splitlines()[-1]}"
    sock = kit.dial()
    sock.sendall(b"hello\n")
    answer = kit.line(sock)
    return answer == "hello", f"the answer was {answer}"


kit.run(case)
