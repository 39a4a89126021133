"""BE3. A TLS 1.3 upstream checks our certificate, sends no tickets, and answers 200 payments.
Some seconds later its process ends (a FIN).

None may be called unacknowledged. MODE is steps or handler, and IDLE the seconds before the end.
With CONTROL=1 it sends tickets.
"""
import os
import re
import socket
import ssl
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM, line, until
from rig import Unstaged, run

MODE, IDLE, COUNT = os.environ.get("MODE", "steps"), float(os.environ.get("IDLE", 35)), 200
APP = (
    PRELUDE
    + r"""
up = "198.18.0.2:9000"
chosen = options(upstreams=[up], upstream_tls={up: Tls.client(site + "/own.pem", site + "/own.key", authorities=site + "/ca.pem")})
if flags[0] == "handler":
    class App(Handler):
        def on_open(self, connection):
            connection.send(b"pay 0\n")
        def on_message(self, connection, frame):
            print("ANSWER")
            if (number := int(frame.body.split()[-1]) + 1) < 200:
                connection.send(b"pay %d\n" % number)
        def on_close(self, connection, reason):
            print("CLOSED", reason.status.name, 0)
    sys.exit(serve(chosen, App(), 1))
steps = Steps(chosen)
for step in steps:
    if step.kind == StepKind.OPENED:
        step.send(step.connection, b"pay 0\n")
    elif step.kind == StepKind.MESSAGE:
        print("ANSWER")
        if (number := int(step.body.split()[-1]) + 1) < 200:
            step.send(step.connection, b"pay %d\n" % number)
    elif step.kind == StepKind.CLOSED:
        print("CLOSED", step.reason.status.name, len(step.unacknowledged))
    step.commit()
"""
)


def case(host):
    site = Site(host)
    site.issue("own")
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)
    context.verify_mode, context.num_tickets = ssl.CERT_REQUIRED, 2 * CONTROL
    host.start_python(APP, site.dir, MODE)
    listener.settimeout(30)
    issuer = context.wrap_socket(listener.accept()[0], True)
    listener.close()
    for number in range(COUNT):
        if line(issuer) != f"pay {number}":
            raise Unstaged("a payment did not come")
        issuer.sendall(b"approved %d\n" % number)
    until(lambda: host.log("app").count("ANSWER") == COUNT, "the answers")
    time.sleep(IDLE)
    issuer.close()
    closed = until(lambda: re.search(r"CLOSED (\S+) (\d+)\n", host.log("app")), "the close")
    time.sleep(1)
    listed = int(closed[2]) + sum(
        map(int, re.findall(r"(\d+) messages to \S+ were not acknowledged", host.log("app")))
    )
    return (
        not listed,
        f"{'BROKEN' if listed else 'held'}: all {COUNT} payments were answered; {IDLE} s later ({closed[1]}) {listed} are called unacknowledged",
    )


run(case)
