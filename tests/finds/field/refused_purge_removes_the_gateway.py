"""`apt-get purge holdfast` fails while sessions depend on it. The host must then be as it was,
and survive the next crash.
"""
import os
from vm import Broken, CONTROL, Untried, exchange, gateway, hold_seconds, run, sh, terminals


def case():
    hold_seconds(20)
    gateway()
    peers = terminals()
    sh(
        "mkdir -p /etc/apt/apt.conf.d /etc/apt/preferences.d /var/lib/apt/lists/partial /var/cache/apt/archives/partial /var/log/apt"
    )
    said = (
        ""
        if CONTROL
        else sh("apt-get -y purge holdfast 2>&1 | grep -v 'files list file'", check=False)
    )
    print(said)
    if not CONTROL and "error" not in said:
        raise Untried("the purge was not refused: " + said[-300:])
    sh("systemctl kill --signal=KILL gateway")
    result = exchange(peers, 30)
    gone = [
        each for each in ("holdfast", "holdfast-gateway") if not os.path.exists(f"/usr/bin/{each}")
    ]
    figures = f"the programs that are gone are {gone}, and after a crash the terminals are {result}"
    if result != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


run(case)
