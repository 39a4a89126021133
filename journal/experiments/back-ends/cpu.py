"""Usage: cpu.py RATE haproxy|http|tcp|volatile...

Prints the CPU time that one proxy takes for a payment, with bench/switch's terminals and server.
"""
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
sys.path[:1] = [str(ROOT / "tests/harness")]
os.environ.setdefault("HOLDFAST_BUILD_DIR", str(ROOT / "build"))
from harness import HOST, PORT, TERMINAL, Rig, wait_until  # noqa: E402
from harness.rig import program  # noqa: E402

SECONDS = 3
BACK_ENDS = {"http": 'http = "http://127.0.0.1:8000/"', "tcp": 'tcp = "127.0.0.1:8000"'}


def start_proxy(rig, kind):
    file = rig.dir / "proxy"
    if kind == "haproxy":
        file.write_text(f"global\n nbthread 1\n maxconn 5000\nlisten all\n mode tcp\n"
                        f" bind {HOST}:{PORT}\n server one 127.0.0.1:8000\n")
        return rig.spawn("haproxy", "-db", "-f", file)
    rig.start_daemon()
    store = 'store.directory = "store"'
    if kind == "volatile":
        memory = rig.cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        store, kind = f'store = {{ directory = "{memory}/store", volatile = true }}', "tcp"
    file.write_text(f'listen = "{HOST}:{PORT}"\nprotocol = "lines"\n{store}\n'
                    f"backend.{BACK_ENDS[kind]}")
    return rig.spawn(program("holdfast-front"), "--config", file, "--part", "0")


def thread_times(pid):
    return [int((each / "schedstat").read_text().split()[0])
            for each in sorted(Path(f"/proc/{pid}/task").iterdir())]


def measure(rig, kind, rate):
    ledger = rig.dir / "ledger"
    rig.spawn(program("holdfast-bench-server"), "http" if kind == "http" else "tcp",
              "127.0.0.1:8000", "190", "10", ledger)
    proxy = start_proxy(rig, kind)
    for port in 8000, PORT:
        wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {port}"))
    fleet = rig.spawn(program("holdfast-bench-terminals"), f"{HOST}:{PORT}", f"{TERMINAL}:10000",
                      "0", "1000", rate, "190", rig.dir / "journal", stdin=subprocess.PIPE,
                      bufsize=0, namespace=rig.net.terminal)
    wait_until(fleet.output)
    fleet.popen.stdin.write(b"\n")
    time.sleep(1.5)
    size, before = ledger.stat().st_size, thread_times(proxy.pid)
    time.sleep(SECONDS)
    count, after = (ledger.stat().st_size - size) / 64, thread_times(proxy.pid)
    each = [round((last - first) / 1000 / count) for first, last in zip(before, after)]
    print(f"{kind} {count / SECONDS:.0f}/s: {sum(each)} us, by thread {each}")


for name in sys.argv[2:]:
    with contextlib.closing(Rig()) as made:
        measure(made, name, sys.argv[1])
