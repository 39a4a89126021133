"""An upstream's message on which a C++ step throws is not kept at once, and time-outs overtake the answers behind it.

Ten terminals pay, with a time-out of 10 s, and wait. The issuer at once sends a line that the parser throws on, and ten approvals.
A supervisor restarts the program after 0.1 s. With CONTROL=1 the program calls abort() on that line instead.
With FROM=terminal a terminal sends that line while another is busy, and the crashes of 40 s are counted.
"""
import os
import socket
import time
import kit
import rig


def case(host):
    program, deaths = kit.build(host, "throws.cpp"), []
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()

    def supervise():
        while True:
            host.start("app", program, rig.LISTEN, host.store, "%s:%d" % kit.ISSUER, **({"ABORT": "1"} if kit.CONTROL else {}))
            host.procs["app"].wait()
            deaths.append(time.monotonic())
            time.sleep(0.1)
    kit.spawn(supervise)
    link = issuer.accept()[0]
    host.listening()
    time.sleep(0.5)
    socks = [rig.connect() for _ in range(10)]
    if os.environ.get("FROM"):
        rig.send_to(socks, b"0\n", 0.5)
        socks[0].sendall(b"bad\n")
        began = time.monotonic()
        while time.monotonic() < began + 40:
            socks[1].sendall(b"0\n")
            kit.line_from(socks[1], 10)
            time.sleep(0.05)
        return len(deaths) <= 12, f"{len(deaths)} deaths, at {[round(each - began, 1) for each in deaths]}"
    for number, sock in enumerate(socks, 1):
        sock.sendall(b"%d\n" % number)
    answers = "".join(kit.line_from(link, 5) + "\n" for _ in socks)
    link.sendall(b"bad\n" + answers.encode())
    began = time.monotonic()
    verdicts = [kit.line_from(sock, began + 30 - time.monotonic()) for sock in socks]
    return set(verdicts) == {"approved"}, (f"{rig.tally(verdicts)} after {time.monotonic() - began:.1f} s and {len(deaths)} deaths, "
                                           "of ten payments that the issuer had approved at once")


kit.run(case)
