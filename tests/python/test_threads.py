"""The threads on which a Python handler's callbacks run."""
import re
import sys

from harness import wait_until
from test_server import ask

HANDLER = """
import decimal, os, sys, threading
import holdfast
own = threading.local()

class Prices(holdfast.Handler):
    def on_start(self, server):
        decimal.getcontext().rounding = decimal.ROUND_HALF_UP
        own.currency = "EUR"
        server.put(b"quote", b"", due=0)

    def on_due(self, server, row):
        price = decimal.Decimal("10.125").quantize(decimal.Decimal("0.01"))
        currency = getattr(own, "currency", None)
        os.write(1, f"price {price} {currency} on thread {threading.get_ident()}\\n".encode())

    def on_input(self, connection, data):
        connection.send(data)
        return len(data)

options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1])
"""
ON_A_THREAD = """
def run():
    threading.main_thread().join()
    holdfast.Server(options, Prices()).run()
threading.Thread(target=run).start()
"""


def start(host, main, stores):
    server = host.spawn(sys.executable, "-c", HANDLER + main, host.dir / "store")
    wait_until(lambda: server.output().count("price ") >= stores, "each store's price", 60)
    return server


def test_what_on_start_sets_for_its_thread_lasts_in_a_worker_with_two_stores(host):
    for workers in (2, 1):
        server = start(host, f"sys.exit(holdfast.serve(options, Prices(), {workers}))", 2)
        assert server.output().count("price 10.13 EUR") == 2
        server.terminate()
        assert server.wait() == 0


def test_a_server_runs_on_a_thread_that_outlives_the_main_one(host):
    start(host, ON_A_THREAD, 1)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    ask(host.connect(), b"echo", b"echo")


def test_all_callbacks_of_a_worker_share_one_thread(host):
    server = start(host, "sys.exit(holdfast.serve(options, Prices(), 2))", 2)
    server.terminate()
    server.wait()
    server = start(host, "sys.exit(holdfast.serve(options, Prices(), 1))", 2)
    [_] = set(re.findall(r"on thread (\d+)", server.output()))


BUFFERS = """
import atexit, gc
books = open(sys.argv[1] + ".books", "a")
books.write("before, ")
atexit.register(os.write, 1, b"the supervisor's hook")
gc.freeze()

class Books(Prices):
    def on_start(self, server):
        super().on_start(server)
        books.write("started, ")
        atexit.register(books.write, "ended")

sys.exit(holdfast.serve(options, Books()))
"""


def test_a_worker_runs_its_own_exit_hooks_and_flushes_its_files(host):
    server = start(host, BUFFERS, 1)
    server.terminate()
    assert server.wait() == 0
    assert (host.dir / "store.books").read_text() == "before, started, ended"
    assert server.output().count("the supervisor's hook") == 1
