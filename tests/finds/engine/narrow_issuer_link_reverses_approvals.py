"""After a crash, time-outs overtake an issuer's timely answers if its link takes over a second
to bring them.

The example switch has 6,000 payments open, with a time-out of 10 s. The issuer's link carries 2
Mbit/s. The switch is killed, and the issuer writes all of its answers at once, which the link
can carry in 3 s. The switch is back after 12 s. With CONTROL=1 the switch is not killed. With
RATE=1gbit it is killed, but the link is wide. With ROUND_TRIP=0.3 the link is wide and long, and
2,000 payments are open.
"""
import os
import socket
import time
import kit
import rig

ROUND_TRIP = float(os.environ.get("ROUND_TRIP", 0))
COUNT = 2000 if ROUND_TRIP else 6000


def case(host):
    def start():
        host.start(
            "app", "example-steps-switch", rig.LISTEN, host.store, "%s:%d" % kit.ISSUER, "10000",
            str(2 * COUNT),
        )

    if ROUND_TRIP:
        kit.delay_link(ROUND_TRIP)
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    issuer.setsockopt(
        socket.SOL_SOCKET, 32, 4 << 20
    )  # SO_SNDBUFFORCE, so that all answers are written at once.
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    start()
    link = issuer.accept()[0]
    host.listening()
    time.sleep(0.5)
    socks = [rig.connect() for _ in range(20)]
    began = time.monotonic()
    for first, sock in enumerate(socks):
        sock.sendall(b"".join(b"pay %088d\n" % each for each in range(first, COUNT, 20)))
    link.settimeout(30)
    requests = link.makefile("rb")
    answers = b"".join(requests.readline().replace(b"debit", b"debited") for _ in range(COUNT))
    if not ROUND_TRIP:
        rig.sh(
            f"ip link set wire gso_max_segs 1; tc qdisc add dev wire root tbf rate {os.environ.get('RATE', '2mbit')} burst 4k limit 2m"
        )
    if not kit.CONTROL:
        host.kill("app")
    link.sendall(answers)
    if (answered := time.monotonic() - began) > 4:
        raise rig.Unstaged(f"the issuer answered only after {answered:.1f} s")
    if not kit.CONTROL:
        time.sleep(12)
        start()
    verdicts = [
        reader.readline().split()[0]
        for reader in (sock.makefile("rb") for sock in socks)
        for _ in range(COUNT // 20)
    ]
    declined = verdicts.count(b"declined")
    return (
        declined == 0,
        f"{declined} of {COUNT} payments were declined and reversed, all of which the issuer had answered within {answered:.1f} s",
    )


kit.run(case)
