"""BR3. A new release resets every session that sends a request, and one terminal is switched off.
The others do not dial again within 30 s. gateway-switch must go back to the old release, which is
sound. CONTROL=1 leaves that terminal on.
"""
import sys
import threading
from rig import CONTROL, Broken, Units, Untried, run, until

PROGRAM = """#!%s
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        %s
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[5], if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\\n")), Till()))
"""


def pay(sock):
    try:
        sock.sendall(b"pay\n")
        return sock.recv(1) == b"k"
    except OSError:
        return False


def case(lab):
    lab.daemon()
    units = Units(lab)
    good = lab.write("good", PROGRAM % (sys.executable, 'peer.send(b"k")'))
    bad = lab.write("bad", PROGRAM % (sys.executable, "peer.abort()"))
    if (done := units.switch("--watch", 0, good))[0] != 0:
        raise Untried(done[1])
    lab.sh("ip addr add 198.18.0.3/32 dev eth0", far=True)
    quiet = lab.socket()
    quiet.bind(("198.18.0.3", 0))
    quiet.connect(("198.18.0.1", 7000))
    terminals = [lab.dial() for _ in range(20)]
    if not all(map(pay, [quiet, *terminals])):
        raise Untried("the good release did not answer")
    if not CONTROL:
        lab.sh("ip addr del 198.18.0.3/32 dev eth0", far=True)
        lab.sh("ip neigh flush to 198.18.0.3")

    def traffic():
        until(lambda: units.programs() == ["bad"] and len(units.running()) == 2, 40)
        for each in terminals:
            pay(each)

    threading.Thread(target=traffic, daemon=True).start()
    status, said = units.switch("--watch", 15, bad)
    answered = sum(pay(lab.dial()) for _ in range(20))
    figure = f"gateway-switch exited with {status} and left {units.programs()} running; {answered} of 20 terminals that dialled again were answered; it said {said!r}"
    if "did not serve the sessions well" not in said:
        raise Untried(figure)
    if answered < 20:
        raise Broken(figure)
    return figure


run(case)
