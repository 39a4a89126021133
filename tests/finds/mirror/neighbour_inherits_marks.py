"""A store that belongs to another service is refused. Services `gateway` and `other` share port 7000
on two addresses. `other` is retired, and the daemon is restarted some time later. Then the gateway of
`gateway` is started with the directory of `other` by mistake. That start must be refused.

HOW=new adds a new service on a third address instead, whose first start must be admitted.
CONTROL=1 gives `other` a port of its own.
"""
import os
import time
from kit import CONTROL, HOST, Peer, run, soon

OTHER, THIRD, PORT = "127.0.0.2", "127.0.0.3", 7001 if CONTROL else 7000


def case(host):
    host.boot()
    rig = host.rig

    def configure(**services):
        more = "".join(f'[[service]]\nname = "{name}"\nuser = "root"\naddress = "{address}"\nport = {port}\n'
                       for name, (address, port) in services.items())
        rig.write_config(service=f'address = "{HOST}"\n{more}')
        rig.cli("reload")

    def start(**options):
        gateway = host.start(**options)
        assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 30)
        assert gateway.running() or "cannot serve" in gateway.output(), gateway.output()
        return gateway

    configure(other=(OTHER, PORT))
    retired = start(listen=f"{OTHER}:{PORT}", dir=host.tmp / "others")
    gateway, peer = start(), Peer(host)
    peer.ask("put voucher 0 unspent")
    retired.terminate()
    time.sleep(1)
    configure()
    time.sleep(1)
    if os.environ.get("HOW") == "new":
        configure(third=(THIRD, 7000))
        admitted = start(listen=f"{THIRD}:7000", dir=host.tmp / "thirds").running()
        return admitted, f"the new service's first start was {'admitted' if admitted else 'refused'}"
    host.daemon.terminate()
    host.daemon = rig.start_daemon()
    assert peer.is_served(20)
    host.kill(gateway)
    if not start(dir=host.tmp / "others").running():
        start()
        return peer.is_served(20), "the other service's store was refused, and the right one then served"
    return False, (f"the other service's store was admitted; the voucher is '{Peer(host).ask('get voucher')}'; "
                   f"the open session is {'served' if peer.is_served(5) else 'not served'}")


run(case)
