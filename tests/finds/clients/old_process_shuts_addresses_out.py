"""In a rolling upgrade, an idle session of a process on 0.4.0's library must hold nobody back.

Two processes on Streams serve side by side, and only one has been upgraded. The old one has one
idle terminal. The table is lost, and 20 terminals behind the same NAT then connect. With
CONTROL=1 both processes have today's library.
"""
import os
import sys
import time
import kit
import rig


def case(host):
    if not os.path.exists(old := f"{host.bin}/../release-0.4.0/build/bin"):
        raise rig.Unstaged("release 0.4.0 is not built")
    start = lambda name, store, **how: host.start(  # noqa: E731
        name, sys.executable, f"{kit.HERE}/till.py", rig.LISTEN, host.store, store, **how
    )
    host.start_daemon()
    start("app", "1", bin_dir="" if kit.CONTROL else old)
    host.listening()
    idle = kit.dial()
    idle.sendall(b"ping\n"), kit.line(idle)
    start("new", "2")
    rig.until(
        lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") == 2, "two listeners"
    )
    host.drop_state()
    time.sleep(3)
    idle.sendall(b"ping\n")
    if kit.line(idle) != "ping":
        raise rig.Unstaged("the idle terminal was lost")
    served = rig.send_to(
        [kit.dial() for _ in range(20)], b"ping\n", seconds := int(os.environ.get("WAIT", 30))
    )[0].count(b"ping\n")
    return served == 20, f"{20 - served} of 20 new connections had no answer in {seconds} s"


kit.run(case)
