"""During a hold, new connections are accepted for the successor.

The switch is killed with 2,000 sessions, and stays away for less than 20 s. Terminals dial all
the time, and the daemon is restarted meanwhile. CONTROL=1 leaves the daemon running.
"""
import threading
import time
from kit import CONTROL, Issuer, daemon, dial, hear, kill, now, reset, say, teller, until, verdict

issuer = Issuer()
host = daemon(top="max_sessions = 120000")
switch = teller(2, 30000)
until(lambda: len(issuer.links) == 2, 10, "no links")
idle = [dial(i) for i in range(2000)]
[say(s, "ping 1") for s in idle]
[hear(s) for s in idle]
kill(switch)
end, made, refused, restarts = now() + 12, [], [], 0
time.sleep(0.5)


def terminals():
    while now() < end:
        try:
            reset(dial(2000 + len(made) % 40000))
            made.append(now())
        except ConnectionRefusedError:
            refused.append(now())
        time.sleep(0.0001)


thread = threading.Thread(target=terminals)
thread.start()
while now() < end - 2 and not CONTROL:
    host.terminate()
    host.wait()
    host = daemon(top="max_sessions = 120000")
    restarts += 1
    time.sleep(0.1)
thread.join()
teller(2, 30000)
[say(s, "ping 2") for s in idle]
assert all(hear(s) == "pong 2" for s in idle)
verdict(
    bool(refused),
    f"{len(refused)} of {len(made) + len(refused)} dials in an outage of 12 s were refused, with {restarts} restarts of the daemon",
)
