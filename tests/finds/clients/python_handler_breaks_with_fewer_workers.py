"""What a Python handler sets up in on_start must still be there for its callbacks when it is
given fewer workers.

It runs with two workers, and is then restarted with one. Each terminal sends a heartbeat, and
then asks for a price. USES=decimal: on_start sets the rounding of the decimal module.
USES=sqlite: it opens an SQLite file. USES=local: it keeps that file in a threading.local(), as
the manual's "each with its own thread" suggests. With CONTROL=1 it keeps two workers. Give
build/release-0.4.0/build/bin as an argument to see that release.
"""
import os
import time
import kit
import rig

APP = r"""
import decimal, sqlite3, sys, threading, types
from holdfast import Framing, Handler, ServerOptions, serve
uses = sys.argv[4]
own = threading.local() if uses == "local" else types.SimpleNamespace()
class Prices(Handler):
    def on_start(self, server):
        decimal.getcontext().rounding = decimal.ROUND_HALF_UP
        own.prices = sqlite3.connect(sys.argv[2] + ".db")
    def on_message(self, connection, frame):
        if frame.body == b"heartbeat":
            answer = "10.13"
        elif uses == "decimal":
            answer = str(decimal.Decimal("10.125").quantize(decimal.Decimal("0.01")))
        else:
            answer, = own.prices.execute("SELECT '10.13'").fetchone()
        connection.send(answer.encode() + b"\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), Prices(), int(sys.argv[3])))
"""


def case(host):
    def ask(socks, what=b"price\n"):
        got, fates = rig.send_to(socks, what, 3)
        return [
            "right"
            if each == b"10.13\n"
            else "wrong"
            if each
            else "unanswered"
            if fate == "open"
            else fate
            for each, fate in zip(got, fates)
        ]

    uses = os.environ.get("USES", "decimal")
    host.start_daemon()
    host.start_python(APP, "2", uses)
    rig.until(
        lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") == 2, "two listeners"
    )
    socks = [kit.dial(f"198.18.0.{10 + each}") for each in range(40)]
    if set(ask(socks)) != {"right"}:
        raise rig.Unstaged("it failed with two workers")
    host.procs["app"].terminate(), host.procs["app"].wait(20)
    host.start_python(APP, "2" if kit.CONTROL else "1", uses)
    host.listening()
    time.sleep(2)
    ask(socks, b"heartbeat\n")
    old = ask(socks)
    new = ask([kit.dial(f"198.18.0.{100 + each}") for each in range(40)])
    return (
        set(old + new) == {"right"},
        f"stored sessions: {rig.tally(old)}; new ones: {rig.tally(new)}",
    )


kit.run(case)
