"""KB2. A handler forwards each payment to its upstream and tells the terminal so, in one event.
Then the host reboots.

Five payments reach the upstream. The link then loses the next five for a second. Each payment
must reach the upstream, or be shown to on_close, or be kept as a row. HOW=reset has the upstream
reset its link in place of the reboot. With CONTROL=1 the gateway is only killed.
"""
import os
import time
from kit import CONTROL, Issuer, PRELUDE, UPSTREAMS, greet, line, reset, rig, run, said, wait

APP = (
    PRELUDE
    + r"""
class App(Handler):
    def on_message(self, peer, frame):
        if frame.body != b"hello": peer.server.upstream().send(frame.body + b"\n")
        say("SHOWN", peer.server.rows())
        peer.send(b"ok\n")
    def on_close(self, peer, reason):
        for name in dir(peer):
            if not name.startswith("_"): say("SHOWN", name, repr(getattr(peer, name, None)))
sys.exit(serve(options(upstreams=["198.18.0.2:7100"]), App()))
"""
)


def case(host):
    def pay(numbers):
        for number in numbers:
            sock.sendall(b"pay %d\n" % number)
            if line(sock) != "ok":
                raise rig.Unstaged("no answer")
        time.sleep(1)

    issuer = Issuer()
    host.configure(service=UPSTREAMS)
    host.start_daemon()
    host.start_python(APP)
    rig.until(lambda: issuer.links, "the issuer's link")
    host.listening()
    time.sleep(0.5)
    sock = rig.connect()
    pay(range(5))
    rig.lose("tcp dport 7100")
    pay(range(5, 10))
    if os.environ.get("HOW") == "reset" and not CONTROL:
        reset(issuer.links[0])
        time.sleep(1)
    else:
        host.kill("app") if CONTROL else host.reboot()
        host.start_python(APP)
    rig.lose()
    host.listening()
    wait(lambda: len(issuer.got) == 10, 10)
    greet([rig.connect()])
    shown = " ".join(issuer.got + said(host, "SHOWN"))
    lost = [number for number in range(10) if f"pay {number}" not in shown]
    room = [each for each in said(host, "SHOWN") if each.startswith("room")]
    return (
        not lost,
        f"{len(lost)} of 10 answered payments never reached the upstream, on {len(issuer.links)} links, and were shown to no callback (on_close saw {sorted(set(room))})",
    )


run(case)
