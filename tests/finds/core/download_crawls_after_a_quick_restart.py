"""Linux terminals download 4 MB each over a clean, unlimited link with a round trip of 300 ms. The gateway is killed and started again at once.
All must end, and the fastest within 8 s of that. (Release 0.5.0 also lets a few crawl.)

CONTROL=1 leaves the kill out. OUTAGE=2 starts the gateway only after the last ACKs have come in.
"""
import threading
import time
from lab import CONTROL, Link, dial_all, now, rig, run, setting, sh, until
from rig import warm

COUNT, SIZE = 4, setting("SIZE", 4_000_000)


def case(host):
    Link(host, delay=setting("RTT", 0.3) / 2)
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    def start(): return host.start_gateway(1, "--hang-limit", "0", "--no-mirror")
    start()
    host.listening()
    socks = dial_all(COUNT)
    rig.connect = lambda _: socks.pop()
    terminals, got, ends = warm(COUNT), [0] * COUNT, []

    def read(i):
        terminals[i].sock.settimeout(45)
        while got[i] < SIZE and (data := terminals[i].sock.recv(1 << 20)):
            got[i] += len(data)
        got[i] == SIZE and ends.append(now())

    for i, each in enumerate(terminals):
        each.ask(100, SIZE)
        threading.Thread(target=read, args=(i,), daemon=True).start()
    until(lambda: min(got) > 50_000, "the downloads")
    if not CONTROL:
        host.kill("app")
        time.sleep(setting("OUTAGE", 0.01))
        start()
    back = now()
    while len(ends) < COUNT and now() < back + 40:
        time.sleep(0.1)
    counts = sh("ip netns exec gw nstat -asz TcpRetransSegs TcpExtTCPPartialUndo").split()
    took = [round(each - back, 1) for each in ends]
    return len(took) == COUNT and min(took) < 8, f"the downloads took {took} s; {counts[2]} segments were sent again, with {counts[5]} partial undos"


run(case)
