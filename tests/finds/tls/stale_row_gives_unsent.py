"""BE4. A program sends a payment to a TLS upstream during the handshake, as stream.hpp allows,
and sends unsent() again, as it advises.

The payment arrives. The program is killed, and its database goes back a few transactions (a
replica that lagged, or a restore). The stale row must not say that the payment never left. With
CONTROL=1 the database keeps all.
"""
import os
import re
import socket
import threading
import time
from kit import CONTROL, PRELUDE, Site, UPSTREAM, until
from rig import Unstaged, run

APP = (
    PRELUDE
    + r"""
import select
owner, key = Owner("gateway", 1), open(site + "/store.key", "rb").read()
stream, due = None, b"pay 100\n"
if os.path.exists(store):
    Stream.resume(owner, [stream := Stream(open(store, "rb").read(), tls_keys=[key])])
owner.finish_recovery()
while True:
    owner.process_events()
    if stream and stream.error and stream.error.session_ended:
        print("ENDED", stream.error.status.name, due := getattr(stream, "unsent", b""))
        stream = stream.free()
    if not stream:
        select.select([], [sock := owner.connect("198.18.0.2:9000")], [], 5)
        stream = Stream(owner.claim(sock), tls=Tls.client(authorities=site + "/ca.pem"), tls_keys=[key])
        stream.send(due)
    stream.pump()
    if stream.changed:
        with open(store + ".new", "wb") as f:
            f.write((snapshot := stream.snapshot()).blob)
        os.rename(store + ".new", store)
        stream.confirm(snapshot.version)
    time.sleep(0.005)
"""
)


def case(host):
    site, heard, go = Site(host), [], threading.Event()
    listener, context = socket.create_server(UPSTREAM), site.context("1.3", "up", serves=True)

    def serve(sock):
        go.wait()
        try:
            for each in context.wrap_socket(sock, True).makefile():
                heard.append(each)
        except OSError:
            pass

    def accept():
        while True:
            threading.Thread(target=serve, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    host.start_python(APP, site.dir)
    until(lambda: os.path.exists(host.store), "the first row")
    host.back_up(host.store)
    go.set()
    until(lambda: heard, "the payment")
    time.sleep(0.3)
    host.kill("app")
    go.set()
    if not CONTROL:
        host.restore(host.store)
    host.start_python(APP, site.dir)
    time.sleep(3)
    if host.procs["app"].poll() is not None:
        raise Unstaged("the program failed")
    held = len(heard) == 1
    return (
        held,
        f"{'held' if held else 'BROKEN'}: the upstream got {heard}; the program was told {re.findall('ENDED.*', host.log('app'))}",
    )


run(case)
