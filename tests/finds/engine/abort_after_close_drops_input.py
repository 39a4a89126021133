"""A handler's abort() after its close() drops the input that was acknowledged between them.

The handler has no on_close. It answers with a long report, closes, and sets a timer that aborts
a terminal which has not taken the report in 2 s. Each terminal sends a payment after the close,
which is acknowledged, and reads nothing. With CONTROL=1 the terminals reset before the timer runs.
"""
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Till(Handler):
    def on_message(self, peer, *message):
        print("handled", message)
        peer.send(b"x" * 1000000)
        peer.close()
        peer.set_timer(2)
    def on_timer(self, peer):
        print("aborted", peer.id)
        peer.abort()
framing = Framing.delimiter(b"\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing), Till()))
"""
COUNT = 10


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    terminals = [rig.connect() for _ in range(COUNT)]
    for each in terminals:
        each.sendall(b"report\n")
    rig.until(lambda: len(kit.lines(host, "handled")) == COUNT, "the reports")
    for number, each in enumerate(terminals):
        each.sendall(b"pay-%d\n" % number)
    rig.until(lambda: not any(map(rig.unacknowledged, terminals)), "the ACKs", 1.5)
    for each in terminals if kit.CONTROL else []:
        kit.reset(each)
    time.sleep(5)
    rows = host.cli("store", "undelivered", host.store, "--payload")
    if rows is None:
        raise rig.Unstaged("the rows could not be listed")
    lost = sum(f"pay-{number}" not in rows + host.log("app") for number in range(COUNT))
    return lost == 0, (
        f"{lost} of {COUNT} acknowledged payments reached no callback and are in no row, "
        f"after {len(kit.lines(host, 'aborted'))} aborts"
    )


kit.run(case)
