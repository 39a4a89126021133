"""A Python server's own failures and its exit cost no session."""
import signal
import sys

from harness import HOST, PORT, expect_reset, wait_until
from harness.network import endpoint
from script_bed import PYTHON, Lines

SERVER = """
import sys, time
from holdfast import Framing, ServerOptions, StepKind, Steps

def measure(data):
    if data.startswith(b"slow"):
        print("measuring", flush=True)
        time.sleep(0.001)
    if sys.argv[3] == "typo" or data.startswith(b"junk"):
        raise ValueError("no message")
    return data.find(b"\\n") + 1

steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                            framing=Framing.function(measure)))
for step in steps:
    step.reply(step.data) if step.kind == StepKind.MESSAGE else step.commit()
"""


def start(rig, release="good"):
    return rig.spawn(sys.executable, "-c", SERVER, endpoint(HOST), rig.dir / "store", release,
                     env=PYTHON)


def serve(rig, count):
    rig.start_daemon()
    server = start(rig)
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    clients = [Lines(rig.connect()) for _ in range(count)]
    assert [each.ask("one") for each in clients] == ["one"] * count
    return server, clients


def test_a_release_whose_framing_function_raises_leaves_the_sessions_for_a_rollback(rig):
    server, clients = serve(rig, 6)
    server.kill()
    for each in clients:
        each.say("two")
    bad = start(rig, "typo")
    assert bad.wait(20) != 0 and "held for a rollback" in bad.output()
    start(rig)
    assert [each.hear() for each in clients] == ["two"] * 6
    clients[0].say("junk")
    expect_reset(clients[0].socket)


def test_an_interrupt_while_the_framing_function_runs_costs_no_session(rig):
    server, [client] = serve(rig, 1)
    client.say(*["slow"] * 500)
    wait_until(lambda: "measuring" in server.output(), "the framing function")
    server.popen.send_signal(signal.SIGINT)
    assert server.wait(20) == -signal.SIGINT
    start(rig)
    assert [client.hear() for _ in range(500)] == ["slow"] * 500
