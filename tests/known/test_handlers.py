"""What a silent upstream and a slow back end cost."""
from harness import TERMINAL, receive, wait_until
from known import PROMPTLY, known_issue, start_python, wait_for_line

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


SLOW_READER = """
import holdfast, sys, time
class Reader(holdfast.Handler):
    def on_input(self, connection, data):
        connection.append_record(data)
        return len(data)
    def on_records(self, records):
        print("began", flush=True)
        time.sleep(3)
        print("finished", flush=True)
        return len(records)
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1])
sys.exit(holdfast.serve(options, Reader()))
"""


@known_issue("KB18", "a callback that blocks is taken for one that hangs", timing=True)
def test_a_slow_back_end_gets_no_worker_killed(rig):
    rig.start_daemon()
    server = start_python(rig, SLOW_READER)
    wait_for_line(server, "serving")
    rig.connect().sendall(b"pay")
    wait_until(lambda: "finished" in server.output() or server.output().count("began") > 1)
    assert server.output().count("began") == 1
