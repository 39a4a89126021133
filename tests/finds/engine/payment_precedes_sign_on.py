"""A handler's upstream() gives a new link before its on_open, so a payment reaches the issuer
ahead of the sign-on.

The handler signs on in on_open, and another thread posts advices with Server::post(). The issuer
ends its link 40 times, and notes the first line of each new one. The gateway has no fault. With
CONTROL=1 the handler keeps its own flag, and sends nothing to a link until its on_open has run.
"""
import socket
import time
import kit
import rig


def case(host):
    program = kit.build(host, "signs_on.cpp")
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start(
        "app",
        program,
        rig.LISTEN,
        host.store,
        "%s:%d" % kit.ISSUER,
        "careful" if kit.CONTROL else "trusting",
    )
    host.listening()
    link = issuer.accept()[0]
    firsts = []
    for _ in range(40):
        kit.reset(link)
        link = issuer.accept()[0]
        firsts.append(kit.line_from(link, 10))
        time.sleep(0.1)
    if set(firsts) - {"sign-on", "advice"}:
        raise rig.Unstaged(f"first lines: {firsts}")
    return (
        "advice" not in firsts,
        f"an advice came ahead of the sign-on on {firsts.count('advice')} of 40 new links",
    )


kit.run(case)
