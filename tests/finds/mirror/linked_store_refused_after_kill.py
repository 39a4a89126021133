"""A store has a backup of hard links (cp -al). The host reboots, and the first start is killed at its first batch.

The true store, which nobody has moved, must be admitted by the next start. CONTROL=1 makes no links.
"""
from kit import CONTROL, Peer, run, sh, soon, time, wait_until


def case(host):
    host.boot()
    host.back_end(False)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(20):
        peer.pay()
    assert gateway.terminate() == 0
    store = host.options["dir"]
    if not CONTROL:
        sh("cp", "-al", store, host.tmp / "backup")
    host.reboot()
    logs = [word for log in store.glob("**/log-?") for word in ("-P", log)]
    gateway = host.start(under=["strace", "-f", "-o", host.tmp / "calls", *logs, "-e", "trace=pwritev,pwrite64",
                                "-e", "inject=pwritev,pwrite64:signal=KILL:when=1"])
    wait_until(lambda: "killed by signal" in gateway.output() or not gateway.running(), "the kill")
    host.kill(gateway)
    assert "SIGKILL" in (host.tmp / "calls").read_text()
    time.sleep(0.5)
    gateway = host.start()
    soon(lambda: "serving with" in gateway.output() or not gateway.running(), 10)
    lost, _ = host.audit(4)
    return lost == 0, f"the next start {'serves' if gateway.running() else 'is refused'}; {lost} of 20 answered payments are not delivered"


run(case)
