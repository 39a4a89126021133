"""Under release 0.5.0, whose programs are in $RELEASE, a service on port 7100 is retired by a restart of the daemon. The daemon is then upgraded.
The first start of a service on port 7000 must be admitted.

CONTROL=1 retires the service by a reload. UPGRADE=0 stays on the release.
"""
import signal
import time
from lab import CONTROL, run, setting, until


def case(host):
    new, host.bin = host.bin, setting("RELEASE", "build/release-0.5.0/build/bin")

    def restart():
        host.signal("daemon", signal.SIGTERM)
        host.procs.pop("daemon").wait()
        host.start_daemon()

    def serves(name, port):
        host.start(name, "holdfast-gateway", "--listen", f"198.18.0.1:{port}", "--dir", f"{host.tmp}/{name}", "--workers", "1")
        until(lambda: "serving with" in host.log(name) or host.procs[name].poll() is not None, "the start")
        return host.procs[name].poll() is None

    host.configure(service='[[service]]\nname = "retired"\nport = 7100\nuser = "root"')
    host.start_daemon()
    assert serves("retired", 7100)
    time.sleep(1)
    host.signal("retired", signal.SIGTERM)
    host.procs.pop("retired").wait()
    host.configure()
    host.cli("reload") if CONTROL else restart()
    host.bin = new if setting("UPGRADE", 1) else host.bin
    restart()
    return serves("app", 7000), host.log("app").strip()[:200]


run(case)
