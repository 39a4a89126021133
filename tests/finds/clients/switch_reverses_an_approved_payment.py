"""examples/steps/switch.cpp: "A payment is debited at most once. Unless its terminal gets the
approval, it is then reversed."

A terminal's link fails just before its approval, so it dials again and repeats `pay 1`. Its old
connection then ends. Whatever it is told must agree with the issuer's books. With CONTROL=1 the
old connection ends before the repeat.
"""
import socket
import threading
import time
import kit
import rig

ISSUER = ("198.18.0.2", 7100)


def case(host):
    heard, server, may_answer = [], socket.create_server(ISSUER), threading.Event()

    def issuer():
        link = server.accept()[0]
        for line in link.makefile():
            what, name = line.split()
            heard.append(what)
            may_answer.wait(20)
            link.sendall(f"{'debited' if what == 'debit' else 'reversed'} {name}\n".encode())

    threading.Thread(target=issuer, daemon=True).start()
    host.configure(service='upstreams = ["%s:%d"]' % ISSUER)
    host.start_daemon()
    host.start("app", "example-steps-switch", rig.LISTEN, host.store, "%s:%d" % ISSUER, "10000")
    host.listening()
    time.sleep(1)
    old = kit.dial()
    old.sendall(b"pay 1\n")
    rig.until(lambda: heard, "the debit")
    rig.lose(f"tcp sport {old.getsockname()[1]}", "output")
    kit.reset(old)
    may_answer.set()
    time.sleep(0.5)
    if kit.CONTROL:
        rig.lose()
        rig.until(lambda: "reverse" in heard, "the reversal"), time.sleep(0.5)
    new = kit.dial()
    new.sendall(b"pay 1\n")
    told = kit.line(new)
    rig.lose()
    time.sleep(6)
    stands = heard[-1] == "debit"
    twice = "debit debit" in " ".join(heard)
    return (
        (told == "approved 1") == stands and not twice,
        f"the terminal was told '{told}', and the issuer heard: {', '.join(heard)}",
    )


kit.run(case)
