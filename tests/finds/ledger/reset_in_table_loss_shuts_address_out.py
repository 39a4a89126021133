"""Once the application is back, nobody waits over 3 s where a stopped plain server would not
cause it.

The switch is killed. Terminals reset their connections, one after another, while the table is
dropped. After the restart each dials again and pings. STATE=busy leaves the switch alive, and
only freezes it for 0.2 s at a time. CONTROL=1 drops the table after the resets.
"""
import os
import signal
import threading
import time
from kit import (
    CONTROL,
    Issuer,
    cli,
    daemon,
    dial,
    hear,
    kill,
    now,
    poll,
    reset,
    say,
    teller,
    until,
    verdict,
)

N, STATE = int(os.environ.get("N", 6000)), os.environ.get("STATE", "killed")
issuer = Issuer()
daemon()
switch = teller(2, 30000)
until(lambda: len(issuer.links) == 2, 10, "no links")
old = [dial(i) for i in range(N + 9000)]
[say(s, "ping 1") for s in old]
[hear(s) for s in old]
time.sleep(1)
dropper = threading.Thread(target=lambda: cli("drop-state", "--yes") or verdict(2, "no drop"))
done = 0
STATE == "killed" and kill(switch)
CONTROL or dropper.start()
while done < N and (CONTROL or dropper.is_alive()):
    STATE == "busy" and done % 400 in (0, 380) and os.killpg(
        switch.pid, signal.SIGCONT if done % 400 else signal.SIGSTOP
    )
    reset(old[done])
    done += 1
    time.sleep(0.0005)
STATE == "busy" and os.killpg(switch.pid, signal.SIGCONT)
CONTROL and (time.sleep(1), dropper.start())
dropper.join()
STATE == "killed" and teller(2, 30000)
time.sleep(3)
new = [dial(i) for i in range(done)]
[say(s, "ping 2") for s in new]
began = now()
until(lambda: all(map(poll, new)), 8)
waiting = [s for s in new if not poll(s)]
until(lambda: all(map(poll, waiting)), int(os.environ.get("WAIT", 62)))
verdict(
    bool(waiting),
    f"{len(waiting)} of {done} terminals that dialled 3 s after the table loss waited over 8 s for their first reply; the last came after {now() - began:.1f} s",
)
