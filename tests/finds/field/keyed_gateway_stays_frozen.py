"""A busy gateway with a store key is frozen with its control group, as by pausing its container.
Its standby, which runs as the same user and sees its processes, must replace it. The control has
no key. HOW=root confirms the cause, since root may read any wchan.
"""
import os
import time
from vm import ARGUMENTS, Broken, CONTROL, HOW, MIRROR, STORE, exchange, log, run, sh, terminals


def case():
    sh(
        f"head -c 32 /dev/urandom >/etc/key; chmod 600 /etc/key; install -d -o gateway {STORE} {MIRROR}; chown gateway /etc/key"
    )

    def start(number):
        sh(
            f"systemd-run -u gateway-{number} -p User={'root' if HOW == 'root' else 'gateway'} -p Type=notify holdfast-gateway --standby {ARGUMENTS} {'' if CONTROL else '--store-key /etc/key'}"
        )

    if HOW == "root":
        sh(
            "sed -i 's/^user = .gateway./user = \"root\"/' /etc/holdfast/holdfast.toml; holdfast reload; chown root /etc/key"
        )
    start(0)
    peers = terminals(40)
    for trial in range(6):
        start(trial + 1)
        time.sleep(1.5)
        with open(
            f"/sys/fs/cgroup/system.slice/gateway-{trial}.service/cgroup.freeze", "wb", 0
        ) as freezer:
            os.sched_setscheduler(
                0, os.SCHED_FIFO, os.sched_param(1)
            )  # So that the freeze comes while the requests are being handled.
            for each in peers:
                each.ask(16000)
            time.sleep(0.001 * (1 + trial))
            freezer.write(b"1")
            os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        began = time.monotonic()
        result = exchange(peers, 25)
        print(trial, result, time.monotonic() - began)
        if result != {"answered": len(peers)}:
            raise Broken(
                f"25 s after freeze {trial + 1} the terminals are {result}, and the standby has taken {log(f'gateway-{trial + 1}').count('has taken over')} of 4 stores"
            )
        sh(f"systemctl kill --signal=KILL gateway-{trial}")
    return f"all {len(peers)} terminals were answered after each of 6 freezes"


run(case)
