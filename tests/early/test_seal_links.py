"""A gateway looks up the links that have dialled in, before it knows which sessions may sleep."""
import sys
from pathlib import Path

from early_bed import CROWD, kill_when_acknowledged, wait_for_input
from harness import HOST
from harness.network import endpoint

sys.path.append(str(Path(__file__).parents[1] / "steps"))
from script_bed import PYTHON, Lines  # noqa: E402

WORKER = """
import sys
from holdfast import Framing, Gateway, ServerOptions, StepKind, Steps
_, address, tree = sys.argv
options = ServerOptions(listen=address, directory=f"{tree}/store",
                        framing=Framing.delimiter(b"\\n"))
steps = Steps(options, gateway=Gateway(f"{tree}/gateway", 0, 1))
print("ready", file=sys.stderr)
for step in steps:
    if step.body == b"link":
        step.make_upstream(step.connection, 0)
    if step.kind == StepKind.MESSAGE:
        step.send_body(step.connection, b"done")
    step.commit()
"""


def test_a_waiting_link_is_resumed_once_among_sleepers(rig):
    def start():
        process = rig.spawn(sys.executable, "-c", WORKER, endpoint(HOST), rig.dir, env=PYTHON)
        process.wait_for("ready")
        return process

    rig.start_daemon()
    first = start()
    link, *crowd = [Lines(rig.connect()) for _ in range(CROWD + 1)]
    assert link.ask("link") == "done" and {each.ask("hello") for each in crowd} == {"done"}
    kill_when_acknowledged(rig, first)
    link.say("hello")
    wait_for_input(rig, 1)
    second = start()
    assert link.hear() == "done"
    second.wait_for(f"for {CROWD + 1} stored and 1 first")
    assert f"resumed {CROWD + 1} sessions" in second.output()
    assert {each.ask("hello") for each in crowd} == {"done"}
