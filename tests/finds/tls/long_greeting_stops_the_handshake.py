"""TL11. A Stream program sends each new terminal 300 KiB of tables at once, and these wait for
the handshake, as stream.hpp says.

The terminal is outside the service's `canary`, so its session is plain TCP. It must get the
tables. With CONTROL=1 they are 200 KiB.
"""
import os
from kit import CONTROL, PRELUDE, Site
from rig import ADDRESS, connect, run

SIZE = (200 if CONTROL else 300) << 10
APP = (
    PRELUDE
    + """
owner, streams, tls, key = Owner("gateway", 1), [], Tls.server(site + "/gw.pem", site + "/gw.key"), os.urandom(32)
listener = owner.listen(listen)
while True:
    for session in owner.process_events().accepted + owner.accept(listener):
        streams.append(Stream(session, tls=tls, tls_keys=[key]))
        streams[-1].send(bytes(int(flags[0])))
    for stream in streams:
        stream.pump()
        if stream.changed:
            stream.confirm(stream.snapshot().version)
    time.sleep(0.005)
"""
)


def case(host):
    host.configure = lambda service, configure=host.configure: configure(
        service='canary = ["%s"]' % os.environ.get("CANARY", "198.19.0.0/24")
    )
    site, got, stage = Site(host), 0, "its handshake"
    host.start_python(APP, site.dir, str(SIZE))
    host.listening()
    try:
        (sock := connect()).settimeout(15)
        terminal, stage = (
            site.context().wrap_socket(sock, server_hostname=ADDRESS[0]),
            "its download",
        )
        while got < SIZE and (chunk := terminal.recv(1 << 16)):
            got += len(chunk)
    except OSError as error:
        return (
            False,
            f"BROKEN: the terminal got {got} of {SIZE} bytes, and {stage} ended with {type(error).__name__}",
        )
    return (
        got == SIZE,
        f"{'held' if got == SIZE else 'BROKEN'}: the terminal got {got} of {SIZE} bytes",
    )


run(case)
