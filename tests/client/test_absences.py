"""A daemon that is slow or gone, or a hook that is away, costs no session that is served."""
import pytest
from harness import HOST, TERMINAL, PuppetError, receive, send_pattern, wait_until
from harness.hooks import EGRESS, Hook
from harness.network import endpoint

UPSTREAM = f"{TERMINAL}:9000"


def upstream_of(rig):
    switch = rig.net.terminal.open_socket()
    switch.bind((TERMINAL, 9000))
    switch.listen()
    switch.settimeout(20)
    return switch, rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')


def settle(rig, app):
    """The daemon has answered all that the owner asked for by itself."""
    for _ in range(2):
        app.state()
        rig.status()


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("call", ["listen", "connect"])
def test_a_serving_owner_listens_or_connects_without_the_daemon(rig, fault, call):
    switch, daemon = upstream_of(rig)
    app = rig.start_puppet(listen=None)
    app.connect(UPSTREAM)
    first = switch.accept()[0]
    settle(rig, app)
    getattr(daemon, fault)()
    if call == "listen":
        app.listen(endpoint(HOST))
        peer, session = rig.connect(), app.accept()
    else:
        session, peer = app.connect(UPSTREAM), switch.accept()[0]
    with first, peer:
        assert session.protected
        session.write(b"ok")
        assert receive(peer, 2) == b"ok"


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.races_a_clock
def test_a_silent_daemon_does_not_stall_a_serving_owner(rig, fault):
    daemon = rig.start_daemon()
    app = rig.start_puppet()
    served_peer, served = rig.connect(), app.accept()
    peer, session = rig.connect(), app.accept()
    version = session.save()
    session.drop()
    getattr(daemon, fault)()
    before = app.busy_seconds
    for _ in range(50):
        with pytest.raises(PuppetError, match="^try_again:"):
            app.call("resume", ticket=session.ticket, version=version)
    assert app.busy_seconds - before < 3  # One wait of 0.1 s, and not one for each call.
    served.write(b"ok")
    assert receive(served_peer, 2) == b"ok"
    daemon.thaw() if fault == "freeze" else rig.start_daemon()
    app.resume(session.ticket, version=version).write(b"ok")
    assert receive(peer, 2) == b"ok"


def test_a_daemon_that_always_answers_too_late_still_gets_a_session_resumed(rig):
    daemon = rig.start_daemon()
    app = rig.start_puppet()
    served_peer, _ = rig.connect(), app.accept()
    peer, session = rig.connect(), app.accept()
    version = session.save()
    session.drop()
    daemon.freeze()
    with pytest.raises(PuppetError, match="^try_again:"):
        app.call("resume", ticket=session.ticket, version=version)
    daemon.thaw()
    settle(rig, app)
    daemon.freeze()
    app.resume(session.ticket, version=version).write(b"ok")
    assert receive(peer, 2) == b"ok"
    served_peer.close()


def miss_calls(rig, daemon, harm):
    daemon.freeze()  # It would put the hook back before the calls.
    hook = Hook(rig, EGRESS, "lo")
    hook.detach_first() if harm == "detach_first" else hook.add_rival(first=True)


@pytest.mark.parametrize("harm", ["detach_first", "add_rival"])
def test_a_commit_and_the_end_of_a_pause_that_passed_no_filter_are_sent_again(rig, harm):
    daemon = rig.start_daemon()
    capture, app = rig.capture(), rig.start_puppet()
    peer, session = rig.connect(), app.accept()
    send_pattern(peer, 0, 100)
    session.read(100)
    session.pause()
    miss_calls(rig, daemon, harm)
    session.commit(100)
    session.pause(False)
    daemon.thaw()
    wait_until(lambda: capture.trace(peer).acknowledged() == 100, "the commit's ACK")
    session.pump(read_to=5_000_000)
    send_pattern(peer, 100, 5_000_000)
    session.wait_pumped(read_to=5_000_000)


def test_a_fin_waits_for_the_filter_to_hear_of_it(rig):
    daemon = rig.start_daemon()
    app = rig.start_puppet()
    peer, session = rig.connect(), app.accept()
    miss_calls(rig, daemon, "detach_first")
    session.end_output()
    daemon.thaw()
    assert peer.recv(1) == b""
    wait_until(session.end_acknowledged)


def test_an_unsaved_outbound_session_comes_before_a_second_connection(rig):
    switch, _ = upstream_of(rig)
    app = rig.start_puppet(listen=None)
    old = app.connect(UPSTREAM)
    with switch.accept()[0] as peer:
        app.kill()
        rig.wait_status(held=1)
        app = rig.start_puppet(listen=None)
        with pytest.raises(PuppetError, match="^try_again:"):
            app.call("recover_and_connect", address=UPSTREAM)
        session = app.accept()
        assert session.id == old.id
        session.write(b"logon")
        assert receive(peer, 5) == b"logon"
