"""A redial that passes a silent terminal keeps its mark across a table loss.

A terminal loses its path and pays during a resize. Its address dials again, the table is lost, and
the new connection then sends a reversal. CONTROL=1 keeps the table.
"""
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, Server, ServerOptions
class Till(Handler):
    def on_message(self, peer, frame):
        peer.send(b"%s\\n" % (b"marked" if peer.may_overtake else b"unmarked"))
framing = Framing.delimiter(b"\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing), Till()).run()
"""


def ask(terminal: rig.socket.socket) -> str:
    terminal.sendall(b"request\n")
    return str(kit.line_from(terminal, 20))


def case(host: rig.Host) -> tuple[bool, str]:
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    payer = rig.connect()
    ask(payer)
    rig.lose(f"tcp sport {payer.getsockname()[1]}", "output")
    payer.sendall(b"payment\n")
    host.configure("max_sessions = 20000\ninput_copy_mib = 16")
    if not host.cli("reload") or ask(rig.connect()) != "marked":
        raise rig.Unstaged("the terminal does not count as silent")
    redial = rig.connect()
    time.sleep(4)  # For a sweep.
    if not kit.CONTROL:
        host.drop_state()
    answer = ask(redial)
    return answer == "marked", f"the reversal was {answer}"


kit.run(case)
