"""An on_close that throws once is called again with empty input, so acknowledged requests vanish.

The handler pauses a terminal while its first payment is open. Two more are acknowledged, and the terminal resets. on_close
keeps input() as a row, as rule 2 asks, but its database is down for half a second. No process fails.
With CONTROL=1 the database stays up. With CUT=1 there is no pause, and a FIN cuts a message off.
"""
import os
import time
import kit
import rig

APP = """
import os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class Switch(Handler):
    def on_message(self, peer, frame):
        print("handled", bytes(frame.body).decode())
        peer.pause_input(not os.environ.get("CUT"))
    def on_close(self, peer, reason):
        print("close", len(peer.input))
        if os.path.exists(os.environ["DOWN"]):
            raise RuntimeError("the database is down")
        if peer.input:
            peer.server.put(b"unhandled/%d" % peer.id, peer.input)
        print("closed", len(peer.input))
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n"), order_limit_ms=100), Switch()))
"""
CUT = bool(os.environ.get("CUT"))


def case(host):
    down = f"{host.tmp}/down"
    host.start_daemon()
    host.start_python(APP, DOWN=down)
    host.listening()
    terminals = [rig.connect() for _ in range(10)]
    for each in terminals:
        each.sendall(b"pay-1\npay-2" if CUT else b"pay-1\npay-2\npay-3\n")
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs")
    if not kit.CONTROL:
        os.mkdir(down)
    for each in terminals:
        each.close() if CUT else kit.reset(each)
    rig.until(lambda: len(kit.lines(host, "close")) >= 10, "the first closes")
    time.sleep(0.5)
    if not kit.CONTROL:
        os.rmdir(down)
    if not kit.wait(lambda: len(kit.lines(host, "closed")) == 10, 8):
        return False, f"only {len(kit.lines(host, 'closed'))} of 10 closes succeeded"
    time.sleep(1)
    rows = host.cli("store", "rows", host.store, "--payload")
    if rows is None:
        raise rig.Unstaged("the rows could not be listed")
    kept = rows.count("pay-2") + kit.lines(host, "handled").count(["pay-2"])
    sizes = [int(each[0]) for each in kit.lines(host, "close")]
    return kept == 10, (f"{10 - kept} of 10 terminals' acknowledged input is in no callback that took effect and no row; "
                        f"on_close saw {sizes[0]} bytes at first and {sizes[-1]} at last")


kit.run(case)
