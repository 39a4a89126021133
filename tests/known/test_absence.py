"""What the filter cannot do by itself while the daemon is away."""
import socket
import struct
import time

from known import known_issue, served

ENTRIES = 64
ABORTIVE = [(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1),
            (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))]


@known_issue("Q81", "redials push the older tombstones out of the queue", timing=True)
def test_redials_do_not_keep_ended_sessions_in_the_table(rig):
    daemon = rig.start_daemon(top=f"max_sessions = {ENTRIES}\ninput_copy_mib = 1\n", hold_seconds=1)
    rig.start_gateway(workers=1)
    served(rig, 1)
    daemon.kill()
    for each in served(rig, ENTRIES - 8):
        each.finish()
    for _ in range(ENTRIES):
        (redial,) = served(rig, 1, source_port=20000, options=ABORTIVE)
        redial.socket.close()
        time.sleep(0.02)
    time.sleep(2)  # Their hold time.
    served(rig, 30)
