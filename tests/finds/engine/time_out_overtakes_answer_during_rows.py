"""A due row overtakes an issuer's answer that came in time, if another step lists a large table
meanwhile.

The switch has two step threads and 200,000 old rows. A third thread lists those with rows() once
a second, as for a report. Each payment has a time-out of 1 s. The issuer answers after 0.96 s,
and notes when its write has returned. A payment counts if that was at least 10 ms before the
earliest time at which its row can have been due, and it was declined all the same. Another
terminal sends heartbeats, so that the loop is not idle. There is no fault. With CONTROL=1
nothing lists the rows.
"""
import heapq
import select
import socket
import time
import kit
import rig


def case(host):
    program = kit.build(host, "lists_rows.cpp")
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(60)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start(
        "app",
        program,
        rig.LISTEN,
        host.store,
        "%s:%d" % kit.ISSUER,
        "quiet" if kit.CONTROL else "report",
    )
    link = issuer.accept()[0]
    rig.until(lambda: "ready" in host.log("app"), "the table", 60)
    terminal, other = rig.connect(), rig.connect()
    for sock in (link, terminal, other):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    time.sleep(3)
    count, asked, answered, verdicts, owed, rest = 1500, {}, {}, {}, [], {link: b"", terminal: b""}
    began = time.monotonic()
    while len(verdicts) < count and (now := time.monotonic()) < began + 60:
        if len(asked) < count and now > began + 0.023 * len(asked):
            asked[b"%d" % len(asked)] = now
            terminal.sendall(b"pay %d\n" % (len(asked) - 1))
        other.sendall(b"heartbeat\n")
        while owed and owed[0][0] <= now:
            name = heapq.heappop(owed)[1]
            link.sendall(b"debited %s\n" % name)
            answered[name] = time.monotonic()
        for sock in select.select([link, terminal], [], [], 0.002)[0]:
            *lines, rest[sock] = (rest[sock] + sock.recv(65536)).split(b"\n")
            for what, name in map(bytes.split, lines):
                heapq.heappush(
                    owed, (asked[name] + 0.96, name)
                ) if sock is link else verdicts.update({name: what})
    if len(verdicts) < count:
        raise rig.Unstaged(f"{len(verdicts)} of {count} payments were answered")
    margins = {
        name: asked[name] + 1 - at for name, at in answered.items() if asked[name] + 1 - at > 0.01
    }
    wrong = [
        round(1000 * margin) for name, margin in margins.items() if verdicts[name] == b"declined"
    ]
    return (
        not wrong,
        f"{len(wrong)} of {len(margins)} payments that were answered in time were declined; they had up to {max(wrong, default=0)} ms to spare",
    )


kit.run(case)
