"""Idle terminals behind a NAT that has forgotten them; FAULTS happen, and then another terminal of that address dials."""
import os
import signal
import time
import kit
import rig
FAULTS = os.environ.get("FAULTS", "drop,resize").split(",")
if "upgrade" in FAULTS:
    del os.environ["DOUBT_SECONDS"]  # The older daemon does not know that key.


def case(host):
    host.configure(service="hold_seconds = 25")
    host.start_daemon(**({"bin_dir": "build/release-0.5.0/build/bin"} if "upgrade" in FAULTS else {}))
    host.start_gateway()
    host.listening()
    idle = rig.warm(10)
    time.sleep(float(os.environ.get('IDLE', 33)))
    ports = ",".join(str(each.sock.getsockname()[1]) for each in idle)
    kit.CONTROL or rig.sh("nft 'add table inet nat1; add chain inet nat1 c { type filter hook input priority 0; }; add rule inet nat1 c tcp dport {%s} reject with tcp reset'" % ports)
    for fault in FAULTS:
        if fault == "drop":
            host.drop_state()
        if fault == "restart":
            host.kill("app")
            host.start_gateway()
            host.listening()
        if fault == "resize":
            path = f"{host.tmp}/holdfast.toml"
            text = open(path).read()
            open(path, "w").write(text.replace("max_sessions = ", "max_sessions = 1"))
            assert host.cli("reload")
        if fault == "upgrade":
            host.signal("daemon", signal.SIGTERM)
            host.procs.pop("daemon").wait()
            host.start_daemon()
        time.sleep(1)
    before, t = host.reasons(), time.monotonic()
    fate = rig.exchange([rig.Terminal()], float(os.environ.get('WAIT', 12)))
    t = time.monotonic() - t
    time.sleep(2)
    kit.CONTROL or rig.sh("nft delete table inet nat1")
    fates = rig.exchange(idle, 5)
    return {*fates, *fate} == {"exact"}, f"idle terminals: {rig.tally(fates)}; resets before the dial {before}, after {host.reasons()}; the dial was {fate[0]} after {t:.1f} s"


kit.run(case)
