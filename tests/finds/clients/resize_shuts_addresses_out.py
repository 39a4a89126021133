"""A resize of the table must not leave a Stream's address waiting for input that has been
handled.

Six processes serve. The table has ENTRIES (240,000) sessions, of which all but 200 have just
ended, to spare open files. Those 200 each have an address and a request that waits for the back
end. The requests are handled and answered, one every 20 ms, while the operator raises
max_sessions and reloads. The 200 then stay idle, and a new connection from each address must be
served. With CONTROL=1 the reload changes nothing.
"""
import os
import re
import socket
import sys
import time
import kit
import rig


def case(host):
    size = lambda sessions: host.configure(  # noqa: E731
        top=f"max_sessions = {sessions}\ninput_copy_mib = 16", service="hold_seconds = 300"
    )
    dial = lambda number: socket.create_connection(rig.ADDRESS, 20, (f"198.18.0.{10 + number}", 0))  # noqa: E731
    size(262144)
    host.start_daemon()
    for store in range(1, 7):
        host.start(
            f"app{store}", sys.executable, f"{kit.HERE}/till.py", rig.LISTEN, host.store, str(store)
        )
    rig.until(
        lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") == 6, "six listeners"
    )
    rig.sh("printf 'addr add 198.18.0.%s/24 dev wire\\n' $(seq 10 249) | ip -batch -")
    for _ in range(int(os.environ.get("ENTRIES", 240_000)) // 1000):
        crowd = [dial(200 + each % 40) for each in range(1000)]
        crowd[-1].sendall(b"ping\n"), kit.line(crowd[-1])
        for sock in crowd:
            kit.reset(sock)
    socks = [dial(each) for each in range(200)]
    for number, sock in enumerate(socks):
        sock.sendall(b"wait %.2f\n" % (number * 0.02))
    time.sleep(2)
    size(262144 if kit.CONTROL else 300000)
    open(host.store + ".go", "w").close()
    if not host.cli("reload") or {kit.line(sock)[:4] for sock in socks} != {"wait"}:
        raise rig.Unstaged("the reload failed, or a request was not answered")
    time.sleep(2)
    served = rig.send_to([dial(each) for each in range(200)], b"ping\n", 25)[0].count(b"ping\n")
    pause = re.findall(r"pausing them for (\d+) ms", host.log("daemon")) or [0]
    return (
        served == 200,
        f"after a pause of {pause[0]} ms, {200 - served} of 200 addresses had no answer to a new connection in 25 s",
    )


kit.run(case)
