"""examples/steps/switch.cpp: "A payment is debited at most once."

The issuer's answer to a debit is slow, so the switch declines and reverses the payment, and the
issuer confirms the reversal. The terminal tries again. The issuer, which remembers the reversal,
refuses the second debit by giving no answer. Its late answer to the first then arrives.
CONTROL=1 has that answer arrive before the terminal tries again.
"""
import socket
import sys
import time
sys.dont_write_bytecode = True
import kit
import rig

ISSUER = ("198.18.0.2", 7100)


def case(host):
    server = socket.create_server(ISSUER)
    host.configure(service='upstreams = ["%s:%d"]' % ISSUER)
    host.start_daemon()
    host.start("app", "example-steps-switch", rig.LISTEN, host.store, "%s:%d" % ISSUER, "1000")
    host.listening()
    link = server.accept()[0]
    time.sleep(1)
    (sock := kit.dial()).sendall(b"pay 1\n")
    heard, told = [kit.line(link), kit.line(link)], [kit.line(sock)]
    assert (heard, told) == (["debit 1", "reverse 1"], ["declined 1"])
    link.sendall(b"reversed 1\n" + b"debited 1\n" * kit.CONTROL), time.sleep(0.3)
    sock.sendall(b"pay 1\n"), time.sleep(0.3)
    link.sendall(b"debited 1\n" * (not kit.CONTROL))
    told.append(kit.line(sock))
    heard.append(kit.line(link, 1))
    return "approved 1" not in told, f"the issuer heard {heard} and has no standing debit; the terminal was told {told}"


kit.run(case)
