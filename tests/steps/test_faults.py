"""A fault costs the steps that were out no more than a kill does, even if a message causes it."""
import json
import signal
import sys

from harness import HOST, wait_until
from harness.network import endpoint
from script_bed import PYTHON, Gate, Lines, ScriptBed, faulty_bed, wait_acknowledged

COUNT = 20


def busy_bed(rig, *names):
    """COUNT steps wait at the gate. There is one more client for each name."""
    bed = ScriptBed(rig, f"threads={COUNT + 4}")
    gate = Gate(bed)
    clients = [bed.client() for _ in range(COUNT + len(names))]
    for client in clients[:COUNT]:
        client.say(f"{gate};about")
    wait_all_out(bed)
    for client in clients[:COUNT]:
        wait_acknowledged(client)
    return bed, gate, clients[:COUNT], *clients[COUNT:]


def wait_all_out(bed):
    wait_until(lambda: bed.process.output().count("awaiting") == COUNT, "all steps to be out")


def deliveries(client):
    return int(client.hear().split()[1])


def test_after_one_fault_all_steps_are_out_together_again(rig):
    bed, gate, waiting, unlucky, bystander = busy_bed(rig, "unlucky", "bystander")
    unlucky.say(f"crash {rig.dir}/mended;about")
    assert bed.process.wait(20) == -signal.SIGABRT
    (rig.dir / "mended").touch()
    bed.start()
    wait_all_out(bed)
    assert deliveries(unlucky) == 2
    assert bystander.ask("echo served") == "served"
    gate.open()
    assert [deliveries(client) for client in waiting] == [2] * COUNT


def test_a_deadly_message_is_found_in_three_faults_and_no_other_is_tried_alone(rig):
    bed, gate, waiting, deadly = busy_bed(rig, "deadly")
    deadly.say("crash /nowhere")
    for _ in range(2):
        assert bed.process.wait(20) == -signal.SIGABRT
        bed.process = bed.spawn()
    wait_all_out(bed)
    gate.open()
    assert bed.process.wait(20) == -signal.SIGABRT
    bed.start()
    bed.process.wait_for("keeps taking the process down")
    assert all(deliveries(client) <= 3 for client in waiting)
    assert bed.process.output().count("keeps taking the process down") == 1


POOL = """
import os, resource, sys, threading
from holdfast import Framing, ServerOptions, StepKind, Steps
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def handle(step):
    if step.body == b"crash":
        os.abort()
    print("awaiting", flush=True)
    threading.Event().wait()
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                            framing=Framing.delimiter(b"\\n")))
print("ready", flush=True)
for step in steps:
    if step.kind == StepKind.MESSAGE:
        threading.Thread(target=handle, args=[step]).start()
    else:
        step.send_body(step.connection, b"hello")
        step.commit()
"""


def test_a_python_thread_that_has_only_read_its_step_is_known_to_have_it(rig):
    def spawn():
        return rig.spawn(sys.executable, "-c", POOL, endpoint(HOST), store, env=PYTHON)

    def suspects():
        return json.loads(rig.cli("set-aside", "list", store, "--json").stdout)

    store = rig.dir / "store"
    rig.start_daemon()
    process = spawn()
    process.wait_for("ready")
    deadly, *waiting = (Lines(rig.connect()) for _ in range(4))
    assert [client.hear() for client in (deadly, *waiting)] == ["hello"] * 4
    for client in waiting:
        client.say("wait")
    wait_until(lambda: process.output().count("awaiting") == 3, "all steps to be out")
    deadly.say("crash")
    assert process.wait(20) == -signal.SIGABRT
    assert spawn().wait(20) == -signal.SIGABRT
    assert [each["peer"] for each in suspects()] == [endpoint(*deadly.socket.getsockname())]


def test_steps_run_while_the_loop_splices(rig):
    bed = faulty_bed(rig)
    client, first, second = bed.client(), Gate(bed, "first"), Gate(bed, "second")
    client.say(f"{first};get row;{second}")
    wait_acknowledged(client)
    bed.process.kill()
    (rig.dir / "slow-splice").touch()
    bed.process = bed.spawn()
    wait_until((rig.dir / "splicing").exists, "the splice")
    first.open()
    second.wait_reached()
    second.open()
    (rig.dir / "slow-splice").unlink()
    assert client.hear() == "ok;none;ok"
