"""examples/steps/switch.cpp may reverse a payment only if its terminal has not got the approval.

KIND=repeat: a terminal repeats its payment in a stall, gets the approval of the first copy, and loses its link before the second answer.
KIND=rollback: five payments are approved, and the switch of release 0.5.0 then serves the store a day later, by a time namespace.
With CONTROL=1 there is no repeat, or the same release goes on.
"""
import os
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, UPSTREAM, Upstream, ask, connect, line, need, rig, run, say, signal, socket, struct, time, until


def case(host):
    issuer = Upstream(lambda text: text.replace("debit", "debited").replace("reverse", "reversed"))
    host.configure(service='upstreams = ["%s:%d"]' % UPSTREAM)
    host.start_daemon()
    old = "" if CONTROL or KIND != "rollback" else host.tmp
    if old:
        release = os.path.abspath("build/release-0.5.0")
        rig.sh(f"g++ -std=c++20 -I{release}/include {release}/examples/steps/switch.cpp -L{release}/build/lib "
               f"-Wl,-rpath,{release}/build/lib -lholdfast -o {old}/example-steps-switch")
    command = ["example-steps-switch", rig.LISTEN, host.store, "%s:%d" % UPSTREAM, "10000"]
    host.start("app", *command)
    issuer.ready()
    sock = connect()
    if KIND == "rollback":
        need([ask(sock, f"pay {i}") for i in range(5)], [f"approved {i}" for i in range(5)])
        sock.close()
        time.sleep(1)
        host.signal("app", signal.SIGTERM)
        host.procs.pop("app").wait(10)
        host.start("app", "unshare", "--time", "--monotonic", "86500", "--boottime", "86500", "--fork", *command, bin_dir=old)
        host.listening()
        time.sleep(8)
        need(ask(connect(), "pay 9"), "approved 9")
    else:
        # The approval has arrived, and the terminal's own time-out had fired just before it was read.
        say(sock, "pay 1")
        until(lambda: select.select([sock], [], [], 0)[0], "the approval")
        time.sleep(0.5)
        rig.lose(f"tcp dport {sock.getsockname()[1]}")
        CONTROL or say(sock, "pay 1")
        need(line(sock), "approved 1")
        time.sleep(0.5)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.close()
        rig.lose()
        time.sleep(5)
    return not any(each.startswith("reverse") for each in issuer.lines), f"the terminal has every approval, and the issuer heard: {', '.join(issuer.lines)}"


import select
run(case)
