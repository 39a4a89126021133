"""Records for the back end, from Python and so through the C interface."""
import shutil
import sys

from harness import PORT, expect_reset, receive, wait_until

# It backs its store up when the first record has just become durable.
SERVER = """
import holdfast, os, subprocess, sys

class Echo(holdfast.Handler):
    def on_input(self, connection, data):
        connection.append_record(data)
        connection.send(data)
        return len(data)

    def on_records(self, records):
        if not os.path.exists(sys.argv[2]):
            subprocess.run(["cp", "-a", *sys.argv[1:]], check=True)
        for record in records:
            _, number, _, data = record
            print("record", number, data, record.remains, flush=True)
        return len(records)

holdfast.Server(holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1]),
                Echo()).run()
"""


def test_a_stale_stores_last_record_is_damaged_and_keeps_its_bytes(host):
    store, backup = host.dir / "store", host.dir / "backup"
    server = host.spawn(sys.executable, "-c", SERVER, store, backup)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = host.connect()
    for number, request in enumerate([b"first", b"second"]):
        peer.sendall(request)
        assert receive(peer, len(request)) == request
        wait_until(lambda: f"record {number} {request} b''" in server.output())
    server.kill()
    shutil.rmtree(store)
    shutil.copytree(backup, store)
    (store / "accept-loss").touch()
    server = host.spawn(sys.executable, "-c", SERVER, store, backup)
    expect_reset(peer)
    wait_until(lambda: "record 0 None b'first'" in server.output())
