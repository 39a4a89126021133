"""A fault costs the steps that were out no more than a kill does, even if a message causes it."""
import signal

from harness import wait_until
from script_bed import Gate, ScriptBed, wait_acknowledged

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
