"""The back end is away, and the store's disk has less room than max_record_backlog plus 1 GiB,
so a lower limit stops all input.

HoldfastNearALimit (or a disk alert) must be pending or firing. CONTROL=1 reaches
max_record_backlog itself.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from alerts import METRICS, Prometheus
from rig import CONTROL, Broken, Untried, run

GATEWAY = """
import holdfast, sys
class Payments(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.append_record(frame.body)
        connection.send(b"ok\\n")
    def on_records(self, records):
        return 0
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], max_record_backlog=int(sys.argv[2]) or None,
                                               framing=holdfast.Framing.delimiter(b"\\n")), Payments(), 1))
"""


def case(lab):
    lab.sh(f"mkdir {lab.store}; mount -t tmpfs -o size=600M none {lab.store}")
    lab.daemon(top=METRICS)
    lab.python(GATEWAY, 50 << 20 if CONTROL else 0)
    prometheus = Prometheus(lab)
    kept = []

    def pay(sock, size):
        try:
            sock.sendall(b"x" * size + b"\n")
            return bool(sock.recv(9))
        except TimeoutError:
            return False

    small = [lab.dial(timeout=0.3) for _ in range(10)]
    assert all(pay(each, 20) for each in small)
    for size in 900_000, 900_000, 50_000:
        senders = [lab.dial(timeout=1) for _ in range(30)]
        with ThreadPoolExecutor(30) as pool:
            list(pool.map(lambda each: all(pay(each, size) for _ in range(1000)), senders))
        kept.extend(senders)
    if any([all(pay(each, 20_000) for _ in range(1000)) for each in small]):
        raise Untried("input did not stop")
    time.sleep(5)
    health, raised = lab.status()["health"], prometheus.alerts()
    figure = (
        f"10 of 10 terminals wait; backlog ratio {health['record_backlog_use']:.2f}, disk_full {health['disk_full']}; "
        f"alerts pending or firing: {raised}"
    )
    if not {"HoldfastNearALimit", "HoldfastDiskStalled"} & set(raised):
        raise Broken(figure)
    return figure


run(case)
