"""What a silent upstream still costs."""
from harness import TERMINAL, receive
from known import PROMPTLY, start_python

LONGEST_SILENCE = 30

WATCHDOG = """
import holdfast, sys
class Watchdog(holdfast.Handler):
    def on_input(self, upstream, data):
        upstream.send(data)
        upstream.set_timer(2)
        return len(data)
    def on_timer(self, upstream):
        upstream.close()
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 upstreams=[sys.argv[2]])
sys.exit(holdfast.serve(options, Watchdog()))
"""


def test_a_silent_upstream_that_was_closed_is_dialled_again(rig):
    listener = rig.net.terminal.open_socket()
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(20)
    rig.start_daemon(service=f'upstreams = ["{TERMINAL}:9000"]')
    start_python(rig, WATCHDOG, f"{TERMINAL}:9000")
    first, (_, port) = listener.accept()
    first.sendall(b"e")
    receive(first, 1)
    rig.net.router.run("nft", "add table ip wall;"
                       " add chain ip wall c { type filter hook forward priority 0; };"
                       f" add rule ip wall c tcp sport {port} drop")
    listener.settimeout(2 + LONGEST_SILENCE + 2 * PROMPTLY)
    listener.accept()
