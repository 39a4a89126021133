"""SR3. /proc is mounted with hidepid, as by ProtectProc=invisible. A busy worker of an
unprivileged gateway with a store key is stopped by SIGSTOP. Its own supervisor must replace it.
With CONTROL=1 /proc has no hidepid, and with KEY=0 the store has no key.
"""
import os
import signal
import time
from common import verdict
from rig import LISTEN, Unstaged, exchange, run, sh, tally, warm
from kit import CONTROL, family


def case(host):
    host.configure()
    sh(
        f'cd {host.tmp}; sed -i \'s/"root"/"nobody"/\' holdfast.toml; chmod 755 .; mkdir store; head -c 32 /dev/urandom > key; chmod 600 key; chown nobody store key;'
        f"mkdir bin lib; cp {host.bin}/holdfast-gateway bin; cp -a {host.bin}/../lib/libholdfast.so* lib"
    )
    if not CONTROL:
        sh(
            "mount -t proc -o hidepid=2 proc /proc"
        )  # In this script's own mount and process namespaces.
    host.start_daemon()
    host.start(
        "app",
        "setpriv",
        "--reuid=nobody",
        "--regid=nogroup",
        "--clear-groups",
        "holdfast-gateway",
        "--listen",
        LISTEN,
        "--dir",
        host.store,
        *["--store-key", f"{host.tmp}/key"] * (os.environ.get("KEY") != "0"),
        bin_dir=f"{host.tmp}/bin",
    )
    host.listening()
    terminals = warm(20)
    for attempt in range(1, 9):
        (worker,) = set(family(host)) - {host.procs["app"].pid}
        for each in terminals:
            each.ask(100, 200_000)
        deadline = time.monotonic() + 0.05
        while open(f"/proc/{worker}/stat").read().split()[2] != "R" and time.monotonic() < deadline:
            pass
        os.kill(worker, signal.SIGSTOP)
        deadline = time.monotonic() + 25
        while worker in family(host) and time.monotonic() < deadline:
            time.sleep(0.2)
        stays = worker in family(host)
        fates = exchange(terminals, 2 if stays else 20)
        if stays:
            return verdict(
                False,
                f"freeze {attempt} left the worker unreplaced for 25 s, and its terminals are {tally(fates)}",
            )
        if set(fates) != {"exact"}:
            raise Unstaged(tally(fates))
    return verdict(True, "the worker was replaced after each of 8 freezes")


run(case)
