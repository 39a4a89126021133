"""Q4. A write of the marks to `state_dir` blocks, and the daemon gets SIGTERM.

It must stop within 15 s. With CONTROL=1 the disk comes back first.
"""
from case import CONTROL, comes_true, run
from harness import wait_until
from harness.rig import program
from operating import SMALL, with_faults


def case(rig):
    (stall := rig.dir / "marks").touch()
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.write_config(top=SMALL),
                       env=with_faults(rig))
    wait_until((rig.dir / "stalled").exists, "a write of the marks", 60)
    rig.start_gateway(workers=1)
    if CONTROL:
        stall.unlink()
    daemon.popen.terminate()
    stopped = comes_true(lambda: not daemon.running(), 15)
    return stopped, f"15 s after SIGTERM, the daemon {'has stopped' if stopped else 'still runs'}"


run(case)
