"""An unprotected payment now waits for its turn, and its reversal does not wait for it.

Terminals share an address, and the operator has set `drain = true`. One with a protected session
has a request whose step takes 5 s. Meanwhile each of five others dials and pays, which takes 0.1 s,
and a second later hangs up, dials again and reverses. With CONTROL=1 there is no slow request, and
with CONTROL=2 the setting is left alone. HANDLER=n uses handlers in n workers, and no threads.
With RESET=1 the terminals only pay, and reset their connections once that is acknowledged.
"""
import os
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

STEPS = """
import os, sys, threading, time
from holdfast import Framing, ServerOptions, StepKind, Steps
framing = Framing.delimiter(b"\\n")
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing))
def work():
    for step in steps:
        if step.kind != StepKind.MESSAGE:
            step.commit()
            continue
        time.sleep({b"slow": 5, b"pay": 0.1}.get(step.body.split()[0], 0))
        line = b"did %s %d\\n" % (step.body, step.may_overtake or step.overtaken)
        os.write(1, line)
        step.reply(b"ok\\n")
for _ in range(12):
    threading.Thread(target=work).start()
"""
HANDLER = """
import os, sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_message(self, peer, frame):
        if frame.body.startswith(b"hold"):
            peer.pause_input(True)
            return peer.set_timer(5.5)
        os.write(1, b"did %s %d\\n" % (frame.body, peer.may_overtake or peer.overtaken))
        peer.send(b"ok\\n")
    def on_timer(self, peer):
        peer.pause_input(False)
framing = Framing.delimiter(b"\\n")
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing)
sys.exit(serve(options, Till(), int(sys.argv[3])))
"""
CONTROL = os.environ.get("CONTROL")
WORKERS = os.environ.get("HANDLER")
RESET = os.environ.get("RESET")
COUNT = 5


def case(host):
    def send(word):
        terminals = [rig.connect() for _ in range(COUNT)]
        for number, each in enumerate(terminals):
            each.sendall(b"%s %d\n" % (word, number))
        time.sleep(1)
        return terminals

    host.start_daemon()
    host.start_python(HANDLER, WORKERS) if WORKERS else host.start_python(STEPS)
    host.listening()
    time.sleep(1)
    first = rig.connect()
    time.sleep(0.5)
    if CONTROL != "2":
        host.configure(service="drain = true")
        if not host.cli("reload"):
            raise rig.Unstaged("the reload failed")
    if CONTROL != "1":
        first.sendall(b"hold\n" * bool(WORKERS) + b"slow 9\n")
    time.sleep(0.5)
    payers = send(b"pay")
    acknowledged = sum(not rig.unacknowledged(each) for each in payers)
    for each in payers:
        kit.reset(each) if RESET else each.close()
    reversers = [] if RESET else send(b"reverse")

    def done():
        return [each for each in kit.lines(host, "did") if each[0] != "slow"]

    kit.wait(lambda: len(done()) == COUNT + len(reversers), 10)
    if RESET:
        return len(done()) >= acknowledged, (
            f"{acknowledged} payments were acknowledged, {len(done())} were handled, and "
            f"{host.log('app').count('kept under')} became rows"
        )
    place = {(what, int(number)): at for at, (what, number, _) in enumerate(done())}
    if len(place) != 2 * COUNT:
        raise rig.Unstaged(f"only these were handled: {done()}")
    ahead = sum(place["reverse", number] < place["pay", number] for number in range(COUNT))
    marked = sum(mark == "1" for _, _, mark in done())
    return ahead == 0, (  # All unprotected input is marked, so that excuses nothing.
        f"{ahead} of {COUNT} reversals went ahead of their payments, of which {acknowledged} were "
        f"acknowledged, and {marked} messages were marked"
    )


kit.run(case)
