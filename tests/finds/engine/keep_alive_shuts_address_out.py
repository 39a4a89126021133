"""An idle terminal's keep-alive shuts its address out of the healthy workers, for as long as its own worker is down.

Two processes share a service. A terminal with keep-alives of 6 s is idle on the first, which is killed. It sends no data.
8 s later another terminal of its address asks the second process. With CONTROL=1 there are no keep-alives.
"""
import os
import time
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, Server, ServerOptions
class Echo(Handler):
    def on_message(self, peer, frame):
        peer.send(b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Echo()).run()
"""
LIMIT_S = float(os.environ.get("LIMIT_S", 4))


def case(host):
    def start(name):
        host.start(name, "python3", "-c", APP, rig.LISTEN, host.store + name)

    host.start_daemon()
    start("first")
    host.listening()
    idle = rig.connect(None if kit.CONTROL else (6, 6, 9))
    if rig.send_to([idle], b"hello\n", 1)[0] != [b"ok\n"]:
        raise rig.Unstaged("no answer before the fault")
    start("second")
    rig.until(lambda: rig.sh("ip netns exec gw ss -Hltnp").count(f"pid={host.procs['second'].pid},"), "the second listener")
    host.kill("first")
    time.sleep(8)
    other, began = rig.connect(), time.monotonic()
    other.sendall(b"pay\n")
    answer = kit.line_from(other, 35)
    return answer == "ok" and time.monotonic() - began < LIMIT_S, f"the healthy process's answer after {time.monotonic() - began:.1f} s: {answer}"


kit.run(case)
