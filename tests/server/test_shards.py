"""With fewer workers than stores, a worker runs several."""
import sys

from harness import HOST
from harness.network import endpoint
from harness.rig import program
from python_programs import PYTHON
from terminals import connect_all, exchange_all
from test_standby import start, start_standby
from testbed import Client

# Each line is answered with the process, the store, and whether another callback was running.
SHARDS = """
import holdfast, os, sys, time
class Teller(holdfast.Handler):
    running = 0
    def on_input(self, connection, data):
        self.running += 1
        time.sleep(0.002)
        store, _ = connection.server.high_water()
        connection.send(b"%d %d %d\\n" % (os.getpid(), store, self.running))
        self.running -= 1
        if data == b"stop\\n" and not os.path.exists(sys.argv[2] + ".stopped"):
            os.mkdir(sys.argv[2] + ".stopped")
            raise SystemExit
        return len(data)
options = holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2])
sys.exit(holdfast.serve(options, Teller(), int(sys.argv[3])))
"""


def start_teller(rig, workers):
    server = rig.spawn(sys.executable, "-c", SHARDS, endpoint(HOST), rig.dir / "store",
                       str(workers), env=PYTHON)
    server.wait_for(f"serving with {workers} of {workers}")
    return server


def ask_all(clients):
    """The sets of processes, of stores, and of the numbers of callbacks at a time."""
    for client in clients:
        client.say("who")
    return map(set, zip(*(client.hear().split() for client in clients)))


def test_one_worker_serves_three_stores_one_callback_at_a_time_and_outlives_one(rig):
    rig.start_daemon()
    server = start_teller(rig, 3)
    clients = [Client(rig.connect()) for _ in range(60)]
    _, stores, _ = ask_all(clients)
    assert server.terminate() == 0
    server = start_teller(rig, 1)
    worker = str(*server.children())
    assert len(stores) == 3 and list(ask_all(clients)) == [{worker}, stores, {"1"}]

    clients[0].ask("stop")
    server.wait_for("has left worker 0")
    processes, served, _ = ask_all(clients)
    assert len(processes) == 2 and worker in processes and served == stores
    assert server.terminate() == 0


def test_a_gateway_with_fewer_workers_and_its_standby_take_every_store_from_each_other(rig):
    rig.start_daemon()
    gateway = start(rig, line="serving", workers=3)
    terminals = connect_all(rig, 30)
    for workers in (1, 2):
        standby = start_standby(rig, workers=workers)
        gateway.kill()
        gateway = standby
        gateway.wait_for("serving with")
        terminals += connect_all(rig, 10)
        exchange_all(terminals)
        assert len(gateway.children()) == workers


def test_stores_whose_sessions_do_not_fit_into_one_process_get_one_each(rig):
    rig.start_daemon()
    gateway = start(rig, line="serving", workers=2)
    terminals = connect_all(rig, 70)
    gateway.kill()
    gateway = rig.spawn("prlimit", "--nofile=128", program("holdfast-gateway"), "--dir",
                        rig.dir / "store", "--listen", endpoint(HOST))
    exchange_all(terminals)
    assert "need more descriptors" in gateway.wait_for("serving with 1 of 1")
    assert len(gateway.children()) == 2


def test_a_worker_keeps_files_for_each_of_its_stores(rig):
    rig.start_daemon()
    gateway = start(rig, line="serving", workers=6)
    terminals = connect_all(rig, 190)
    gateway.kill()
    rig.spawn("prlimit", "--nofile=256", program("holdfast-gateway"), "--dir", rig.dir / "store",
              "--listen", endpoint(HOST))
    exchange_all(terminals)
