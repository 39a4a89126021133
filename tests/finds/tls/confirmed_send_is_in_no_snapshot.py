"""TL15. A relay on Streams forwards a payment to a TLS upstream whose handshake is under way, as
stream.hpp allows, and is then killed.

Both snapshots were in one transaction, which was confirmed, so the terminal has its ACK. The
successor dials again if it must. The payment must reach the upstream once, or be in some
Stream's `undelivered`. With CONTROL=1 the upstream shakes hands before the kill.
"""
import re
import socket
import threading
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM, line
from rig import Unstaged, run, unacknowledged, until

APP = (
    PRELUDE
    + """
import pickle, select
owner, key, lines = Owner("gateway", 1), open(site + "/store.key", "rb").read(), Framing.delimiter(b"\\n")
rows = pickle.load(open(store, "rb")) if os.path.exists(store) else {}
streams = {name: Stream(blob, tls_keys=[key]) for name, blob in rows.items()}
Stream.resume(owner, list(streams.values()))
owner.finish_recovery()
listener = owner.listen(listen)
while True:
    for session in owner.process_events().accepted + owner.accept(listener):
        streams["terminal"] = Stream(session, tls=Tls.server(site + "/gw.pem", site + "/gw.key"), tls_keys=[key])
    if "upstream" in streams and (error := streams["upstream"].error):
        print("ENDED", error.status.name, streams.pop("upstream").undelivered)
    if "upstream" not in streams:
        select.select([], [sock := owner.connect("198.18.0.2:9000")], [], 5)
        streams["upstream"] = Stream(owner.claim(sock), tls=Tls.client(authorities=site + "/ca.pem"), tls_keys=[key])
    for stream in streams.values():
        stream.pump()
    while "terminal" in streams and streams["upstream"].room and (frame := streams["terminal"].message(lines)):
        streams["upstream"].send(frame.message), streams["terminal"].consume(len(frame.message))
    if saved := {name: stream.snapshot() for name, stream in streams.items() if stream.changed}:
        rows.update({name: snapshot.blob for name, snapshot in saved.items()})
        with open(store + ".new", "wb") as f:
            pickle.dump(rows, f)
        os.rename(store + ".new", store)
        Stream.confirm_all(owner, [(streams[name], snapshot.version) for name, snapshot in saved.items()])
    time.sleep(0.005)
"""
)


def case(host):
    site, heard, go = Site(host), [], threading.Event()
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)

    def serve():
        go.wait()
        for _ in range(5):
            try:
                heard.extend(context.wrap_socket(listener.accept()[0], True).makefile())
            except OSError:
                pass

    threading.Thread(target=serve, daemon=True).start()
    host.start_python(APP, site.dir)
    host.listening()
    terminal = site.terminal()
    terminal.sendall(b"pay 100\n")
    until(lambda: not unacknowledged(terminal), "the payment's ACK")
    if CONTROL:
        go.set()
    time.sleep(0.3)
    host.kill("app")
    go.set()
    host.start_python(APP, site.dir)
    fate = line(terminal, 5)
    if host.procs["app"].poll() is not None:
        raise Unstaged("the relay failed")
    held = heard == ["pay 100\n"] or (not heard and "pay 100" in host.log("app"))
    return (
        held,
        f"{'held' if held else 'BROKEN'}: the terminal was acknowledged and then heard {fate}; the upstream got {heard}; the relay was told {re.findall('ENDED.*', host.log('app'))}",
    )


run(case)
