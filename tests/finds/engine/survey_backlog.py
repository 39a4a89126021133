"""A survey, not a find: EN15's case with other writes, options, links and faults."""
import os
import signal
import socket
import time
import kit
import rig
E = os.environ.get
COUNT, OLD = int(E("COUNT", 2000)), "build/release-0.5.0/build/bin"
if "upgrade" in E("FAULT", ""):
    del os.environ["DOUBT_SECONDS"]  # The older daemon does not know that key.

# STOPS=1 runs this in place of the example.
STOPPING = """
import sys
from holdfast import Framing, ServerOptions, StepKind, Steps
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                            framing=Framing.delimiter(b"\\n")))
for step in steps:
    what, _, name = step.body.partition(b" ")
    if step.kind == StepKind.DUE:
        step.send_body(int(step.data), b"declined " + step.key)
    elif what == b"pay":
        step.send_body(steps.upstream(), b"debit " + name)
        step.put_time_out(name, b"%d" % step.connection, 5)
    elif what == b"debited" and (terminal := step.take(name)):
        step.send_body(int(terminal), b"approved " + name)
    step.commit()
"""


def case(host):
    def start():
        if E("STOPS"):
            return host.start_python(STOPPING, "%s:%d" % kit.ISSUER)
        host.start("app", "example-steps-switch", rig.LISTEN, host.store, "%s:%d" % kit.ISSUER, "5000", str(2 * COUNT))
    if E("RTT"):
        kit.delay_link(float(E("RTT")))
    if E("NOTS"):
        rig.sh("sysctl -qw net.ipv4.tcp_timestamps=0")
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    issuer.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)
    if E("MSS"):
        issuer.setsockopt(6, socket.TCP_MAXSEG, int(E("MSS")))
    if E("CC"):
        issuer.setsockopt(6, socket.TCP_CONGESTION, E("CC").encode())
    host.configure(service=kit.UPSTREAM)
    fault = E("FAULT", "kill")
    host.start_daemon(**({"bin_dir": OLD} if "upgrade" in fault else {}))
    start()
    link = issuer.accept()[0]
    link.setsockopt(6, socket.TCP_NODELAY, 1)
    host.listening()
    time.sleep(0.5)
    socks = [rig.connect() for _ in range(20)]
    began = time.monotonic()
    for first, sock in enumerate(socks):
        sock.sendall(b"".join(b"pay %088d\n" % each for each in range(first, COUNT, 20)))
    link.settimeout(30)
    requests = link.makefile("rb")
    answers = [requests.readline().replace(b"debit", b"debited") for _ in range(COUNT)]
    if not E("RTT"):
        rig.sh(f"ip link set wire gso_max_segs {E('SEGS', 1)}; tc qdisc add dev wire root tbf rate {E('RATE', '600kbit')} burst 4k limit 2m")
    if E("DUMP"):
        import subprocess
        subprocess.Popen(f"exec tcpdump -l -ttttt -ni wire port 7100 > {E(chr(68)+chr(85)+chr(77)+chr(80))} 2>/dev/null", shell=True)
        time.sleep(.5)
    if E("MTU"):
        rig.sh(f"ip link set wire mtu {E('MTU')}")
    if E("LOSS"):
        rig.lose(f"tcp dport 7100 numgen random mod 100 < {E('LOSS')}")
    if E("INLOSS"):
        rig.sh(f"""ip netns exec gw true; nft 'add table netdev l; add chain netdev l c {{ type filter hook egress device wire priority 0; }}; add rule netdev l c tcp sport 7100 numgen random mod 100 < {E('INLOSS')} drop'""")
    if kit.CONTROL:
        pass
    elif "kill" in fault:
        host.kill("app")
    else:
        host.signal("app", signal.SIGSTOP)
    for i, each in enumerate(answers):
        link.send(each, socket.MSG_EOR if E("EOR") else 0)
        if i % 20 == 0:
            time.sleep(0.005)
    if (answered := time.monotonic() - began) > 4:
        raise rig.Unstaged(f"late {answered}")
    kit.spawn(lambda: [0 for _ in requests])
    if not kit.CONTROL:
        time.sleep(3)
        if "drop" in fault:
            host.drop_state()
        if "upgrade" in fault:
            host.signal("daemon", signal.SIGTERM)
            host.procs.pop("daemon").wait()
            host.start_daemon()
        time.sleep(3)
        start() if "kill" in fault else host.signal("app", signal.SIGCONT)
    back = time.monotonic()
    verdicts = [reader.readline().split()[0] for reader in (sock.makefile("rb") for sock in socks) for _ in range(COUNT // 20)]
    time.sleep(1.2 * bool(E("DUMP")))
    return not verdicts.count(b"declined"), f"{verdicts.count(b'declined')} of {COUNT} declined; answered in {answered:.1f}; done {time.monotonic()-back:.1f}"


kit.run(case)
