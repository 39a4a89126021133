"""TL9. A TLS 1.3 terminal pads its records. While the back end is away, 100 of its messages
wait, with the first word of one more.

The application is killed, and its successor finds the back end again. The session must go on.
With CONTROL=1 there is no kill.
"""
import re
import time
from kit import CONTROL, PRELUDE, Raw, Site
from rig import run

APP = (
    PRELUDE
    + """
class App(Handler):
    def on_message(self, connection, frame):
        connection.append_record(bytes(1 << 20 if frame.body == b"batch" else 10))
        connection.send(frame.message)
    def on_records(self, records):
        return len(records) * os.path.exists(site + "/back")
    def on_close(self, connection, reason):
        print("CLOSED", reason.status.name)
serve(options(max_record_backlog=1 << 20), App())
"""
)


def case(host):
    site = Site(host)
    host.start_python(APP, site.dir)
    host.listening()
    peer = Raw(site)
    peer.send(b"batch\nbatch\n"), peer.line(), peer.acknowledged()
    time.sleep(0.5)
    peer.send(b"batch\n")
    for number in range(100):
        peer.send(b"pay %03d\n" % number, pad=16384)
    peer.send(b"pay ", pad=16384)
    time.sleep(2)
    if not CONTROL:
        host.kill("app")
    site.write("back")
    if not CONTROL:
        host.start_python(APP, site.dir)
    time.sleep(3)
    answered, fate = 0, "open"
    try:
        peer.send(b"100\n", pad=16384)
        while answered < 101:
            answered += peer.line() == b"pay %03d" % answered
    except (OSError, EOFError):
        fate = "lost"
    held = answered == 101
    return (
        held,
        f"{'held' if held else 'BROKEN'}: the terminal read {answered} of 101 answers, and its session is {fate} {re.findall('CLOSED.*|its TLS.*', host.log('app'))}",
    )


run(case)
