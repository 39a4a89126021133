"""A connection reaches only the program that listens where it was dialled."""
import errno
import socket

import pytest

from harness import HOST, PORT, PuppetError, wait_until
from harness.network import HOST6, endpoint, family_of
from operating import SMALL, ask, refusal

SECOND = "198.18.1.3"


def dial(rig, address=HOST, port=PORT):
    """The error number."""
    with rig.net.terminal.open_socket(family_of(address)) as peer:
        peer.settimeout(5)
        return peer.connect_ex((address, port))


def configure(rig, services):
    rig.config_path.write_text(f'socket = "{rig.socket_path}"\nstate_dir = "{rig.dir}/state"\n'
                               + SMALL + services)


def service(name, address):
    return f'[[service]]\nname = "{name}"\nport = {PORT}\naddress = "{address}"\n'


@pytest.mark.parametrize("bound, inside, outside", [("127.0.0.1", "127.0.0.1", HOST),
                                                    ("0.0.0.0", HOST, HOST6)])
def test_an_address_with_no_listener_is_refused_at_all_times(rig, bound, inside, outside):
    daemon = rig.start_daemon(top=SMALL)
    app = rig.start_puppet(listen=bound)
    near = rig.net.host if inside == "127.0.0.1" else rig.net.terminal
    rig.connect(inside, namespace=near)
    ticket = app.accept().ticket
    assert dial(rig, outside) == errno.ECONNREFUSED
    app.kill()
    rig.wait_status(live=0, held=1)
    assert dial(rig, outside) == errno.ECONNREFUSED
    daemon.kill()
    rig.start_daemon(top=SMALL.replace("4096", "8192"))
    rig.drop_state()
    assert dial(rig, outside) == errno.ECONNREFUSED
    rig.connect(inside, namespace=near)
    app = rig.start_puppet(listen=None)
    app.resume(ticket, input=0)
    app.listen(endpoint(bound))
    assert app.accept()
    assert dial(rig, outside) == errno.ECONNREFUSED


def test_a_successor_that_listens_elsewhere_gets_none_of_the_old_addresss_connections(rig):
    rig.start_daemon(top=SMALL)
    app = rig.start_puppet(listen="0.0.0.0")
    rig.connect()
    ticket = app.accept().ticket
    app.kill()
    rig.connect()
    app = rig.start_puppet(listen="127.0.0.1")
    app.resume(ticket, input=0)
    app.finish_recovery()
    wait_until(lambda: dial(rig) == errno.ECONNREFUSED, "a refusal", 30)
    assert not app.try_accept()


def test_a_connection_that_opens_in_an_outage_waits_for_its_own_ports_program(rig):
    configure(rig, f'[[service]]\nname = "gateway"\nport = [{PORT}, 7001]\n')
    rig.start_daemon()
    app, other = rig.start_puppet(), rig.start_puppet(listen=None, store_id=2)
    other.listen(endpoint(HOST, 7001))
    rig.connect()
    ticket = app.accept().ticket
    app.kill()
    peer = rig.connect()
    peer.sendall(b"for 7000")
    wait_until(lambda: rig.status()["held"] == 2, "two held sessions")
    later = rig.connect(port=7001)
    assert other.accept().peer == "%s:%d" % later.getsockname()
    app = rig.start_puppet()
    app.resume(ticket, input=0)
    assert app.accept().read(8) == b"for 7000"
    assert not other.try_accept()


@pytest.fixture
def two_services(rig):
    rig.net.host.ip(f"addr add {SECOND}/24 dev eth0")
    configure(rig, service("alpha", SECOND) + service("beta", HOST))
    rig.start_daemon()


def test_a_gateway_joins_the_service_that_has_its_address(rig, two_services):
    gateway = rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    assert [len(each["owners"]) for each in ask(rig, "status")["services"]] == [0, 1]
    gateway.kill()
    rig.start_gateway(workers=1)
    terminal.exchange()


def test_a_gateway_that_could_be_either_services_is_refused(rig, two_services):
    gateway = rig.start_gateway(address="0.0.0.0", workers=1, wait=False)
    wait_until(lambda: "name one, or listen on its address" in gateway.output(), "the refusal")
    assert not any(each["owners"] for each in ask(rig, "status")["services"])


def test_no_owner_listens_on_or_resumes_another_services_address(rig, two_services):
    beta = rig.start_puppet(service="beta")
    rig.connect()
    ticket = beta.accept().ticket
    beta.kill()
    alpha = rig.start_puppet(listen=None, service="alpha")
    for address in ("0.0.0.0", "::", HOST):
        with pytest.raises(PuppetError, match="wrong_address"):
            alpha.listen(endpoint(address))
    with pytest.raises(PuppetError, match="foreign_ticket"):
        alpha.resume(ticket, input=0)
    alpha.listen(endpoint(SECOND))
    assert rig.start_puppet(service="beta").resume(ticket, input=0)


def test_a_reload_may_not_leave_a_gateway_unable_to_find_its_service(rig):
    configure(rig, service("gateway", HOST))
    rig.start_daemon()
    rig.start_gateway(address="0.0.0.0", workers=1)
    rig.terminal().exchange()
    configure(rig, service("gateway", HOST) + service("new", SECOND))
    assert "by its port alone" in refusal(rig, "reload")


def test_the_keep_alive_timer_runs_after_a_resume(rig, stage):
    talk = stage.open()
    talk.session.keep_option(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
        talk.session.keep_option(socket.IPPROTO_TCP, name, 600 if name != socket.TCP_KEEPCNT else 3)
    talk.exchange()
    stage.suffer()
    wait_until(lambda: "timer:(keepalive" in rig.net.host.run("ss", "-Htno", f"sport = {PORT}"),
               "the keep-alive timer")
