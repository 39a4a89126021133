"""TLS through the C interface, from Python: Streams, and a server's options."""
import ctypes
import os
import re
import select
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from certificates import fingerprint_of
from harness import HOST, PORT, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program
from wire import DATA, Tap, check_nonces

ctypes.CDLL(str(Path(program("../lib"), "libholdfast.so.0")))
sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import holdfast  # noqa: E402

KEY, NEW_KEY = os.urandom(32), os.urandom(32)


@pytest.fixture(autouse=True)
def on_the_host(site, monkeypatch):
    monkeypatch.setenv("HOLDFAST_SOCKET", str(site.rig.socket_path))
    with site.rig.net.host.entered():
        yield


def save(stream):
    snapshot = stream.snapshot()
    stream.confirm(snapshot.version)
    return snapshot


def pump_until(stream, condition):
    def turn():
        stream.pump()
        if stream.changed:
            save(stream)
        return condition()

    wait_until(turn)


def accept_from(site, owner, listener, version="1.3"):
    peer = site.peer(version)
    session = wait_until(lambda: owner.accept(listener))[0]
    return peer, holdfast.Stream(session, tls=holdfast.Tls.server(*site.identity), tls_keys=[KEY])


def accept(site, owner, version="1.3"):
    with owner.listen(endpoint(HOST)) as listener:
        return accept_from(site, owner, listener, version)


def shake_hands(peer, stream):
    with ThreadPoolExecutor() as pool:
        done = pool.submit(peer.shake_hands)
        pump_until(stream, lambda: done.done() and not stream.handshaking)
        done.result()


def xor(first, second):
    return bytes(a ^ b for a, b in zip(first[::-1], second[::-1], strict=False))


def test_a_stream_survives_with_no_nonce_used_twice(rig, site, version):
    tap = Tap(rig)
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner, version)
        stream.send(b"welcome\n")
        shake_hands(peer, stream)
        assert peer.hear() == "welcome"
        peer.sendall(b"debit;cred")
        pump_until(stream, lambda: stream.input == b"debit;cred")
        replies, outputs = (b"declined\n", b"approved\n"), []
        for reply in replies:
            stream.roll_back()
            stream.consume(6)
            stream.send(reply)
            row = stream.snapshot()
            outputs.append(row.fields().output)
        assert xor(*replies) not in xor(*outputs), "two rows show records with one nonce"
        assert not any(each in row.blob for each in (b"cred", b"approved"))
        stream.free()
    with holdfast.Owner("gateway", 1) as owner:
        stream = holdfast.Stream(row.fields().encode(), tls_keys=[NEW_KEY, KEY])
        holdfast.Stream.resume(owner, [stream])
        peer.sendall(b"it;")
        pump_until(stream, lambda: stream.input == b"credit;")
        assert peer.hear() == "approved"
        holdfast.Stream(save(stream).blob, tls_keys=[NEW_KEY]).free()
        stream.consume(7)
        stream.end_output()
        peer.shutdown(socket.SHUT_WR)
        pump_until(stream, lambda: stream.error)
        assert stream.error.status == holdfast.Status.FINISHED and peer.recv(1) == b""
    assert check_nonces(tap.stream_to(*tap.ports())[0], site.key_log)[:-1] == [DATA, DATA]


def test_forwarded_output_waits_for_the_snapshot_that_has_close_notify(site):
    with holdfast.Owner("gateway", 1) as owner, owner.listen(endpoint(HOST)) as listener:
        pairs = [accept_from(site, owner, listener) for _ in range(2)]
        (peer, source), (far, onward) = pairs
        for pair in pairs:
            shake_hands(*pair)
        peer.close_notify()
        wait_until(lambda: source.pump() or source.input_ended)
        onward.send(b"batch complete\n")
        ended = source.snapshot()
        save(onward)
        assert not select.select([far.tcp], [], [], 0.1)[0]
        source.confirm(ended.version)
        onward.pump()
        assert far.hear() == "batch complete"


def test_a_waiting_message_is_given_although_a_later_record_is_bad(site, version):
    lines = holdfast.Framing.delimiter(b"\n")
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner, version)
        shake_hands(peer, stream)
        peer.say("pay")
        pump_until(stream, lambda: stream.message(lines))
        peer.tcp.sendall(peer.records(b"forged payment\n")[:-16] + bytes(16))
        pump_until(stream, lambda: stream.error)
        assert stream.error.status is holdfast.Status.TLS_FAILED
        assert stream.message(lines).body == b"pay"
        stream.send(b"ok\n")
        stream.consume(4)
        save(stream)
        assert stream.input == b""


def test_a_row_needs_its_key_and_its_own_tls_state(site):
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner)
        shake_hands(peer, stream)
        older, row = save(stream).fields(), save(stream).fields()
    for fields, keys, status in ((row, [], "WRONG_KEY"), (row, [NEW_KEY], "WRONG_KEY"),
                                 (row._replace(tls=b""), [KEY], "WRONG_KEY"),
                                 (row._replace(output=row.output + b"x"), [KEY], "DAMAGED_TICKET"),
                                 (row._replace(tls=older.tls), [KEY], "DAMAGED_TICKET")):
        with pytest.raises(holdfast.Error) as refusal:
            holdfast.Stream(fields.encode(), tls_keys=keys)
        assert refusal.value.status.name == status


def test_a_row_from_a_handshake_is_reset(site):
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner)
        row = save(stream)
        stream.free()
    with holdfast.Owner("gateway", 1) as owner:
        stream = holdfast.Stream(row.blob, tls_keys=[KEY])
        holdfast.Stream.resume(owner, [stream])
        assert stream.error.status == holdfast.Status.TLS_UNFINISHED
        assert expect_reset(peer.tcp) == b""


class Echo(holdfast.Handler):
    def on_input(self, connection, data):
        connection.send(" ".join(connection.client_certificate).encode() + data)
        return len(data)


def test_a_server_takes_tls_as_an_option(rig, site, till):
    identity, expected = till
    options = holdfast.ServerOptions(
        listen=endpoint(HOST), directory=rig.dir / "store", store_key=site.store_key,
        tls=holdfast.Tls.server(*site.identity, authorities=site.authority.file),
        tls_handshake_ms=60_000)
    peer = None
    for line in ("before", "after"):
        with holdfast.Server(options, Echo()) as server, ThreadPoolExecutor() as pool:
            running = pool.submit(server.run)
            try:
                wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the port")
                peer = peer or site.peer(identity=identity).shake_hands()
                assert peer.ask(line) == " ".join(expected) + line
            finally:
                server.stop()
            running.result()


def test_options_that_cannot_work_are_refused(rig, site):
    server, client = holdfast.Tls.server(*site.identity), holdfast.Tls.client()
    keyed = {"store_key": site.store_key}
    for options, complaint in (
            ({"tls": server}, "needs a store key"),
            ({"upstreams": [site.UPSTREAM], "upstream_tls": {site.UPSTREAM: client}}, "store key"),
            ({"tls": client, **keyed}, "Tls::server"),
            ({"upstream_tls": {site.UPSTREAM: client}, **keyed}, "not an upstream's")):
        with pytest.raises(holdfast.Error, match=complaint):
            holdfast.Server(holdfast.ServerOptions(listen=endpoint(HOST), directory=rig.dir / "s",
                                                   **options), Echo())


def test_steps_are_in_clear_text_and_so_is_what_was_never_acknowledged(rig, site):
    options = holdfast.ServerOptions(
        listen=endpoint(HOST), directory=rig.dir / "store", store_key=site.store_key,
        tls=holdfast.Tls.server(*site.identity), framing=holdfast.Framing.delimiter(b"\n"))

    def take(steps, kind):
        step = steps.next(20)
        assert step.kind == kind
        return step

    with holdfast.Steps(options) as steps:
        wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the port")
        peer = site.peer().shake_hands()
        take(steps, holdfast.StepKind.OPENED).commit()
        peer.sendall(b"debit\ncred")
        peer.wait_acknowledged()
    with holdfast.Steps(options) as steps:
        with take(steps, holdfast.StepKind.MESSAGE) as step:
            step.send(step.connection, b"approved " + step.data)
        assert peer.hear() == "approved debit"
        peer.say("it")
        with take(steps, holdfast.StepKind.MESSAGE) as step, rig.net.dropping():
            assert step.data == b"credit\n"
            step.send(step.connection, b"lost\n")
            step.commit()
            peer.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            peer.tcp.close()
        with take(steps, holdfast.StepKind.CLOSED) as step:
            assert list(step.unacknowledged) == [b"lost\n"]


def test_a_stream_delays_the_reset_for_a_bad_cbc_record_and_is_woken_for_it(site):
    tls = holdfast.Tls.server(*site.identity, policy="20240503")
    with holdfast.Owner("gateway", 1) as owner, owner.listen(endpoint(HOST)) as listener:
        peer = site.peer("1.2", ciphers="ECDHE-ECDSA-AES128-SHA256")
        [session] = wait_until(lambda: owner.accept(listener))
        stream = holdfast.Stream(session, tls=tls, tls_keys=[KEY])
        shake_hands(peer, stream)
        start = time.monotonic()
        peer.tcp.sendall(peer.records(b"pay") + peer.records(b"payment")[:-16] + bytes(16))
        while not stream.error:
            assert select.select([stream.event_fd()], [], [], 45)[0]
            stream.pump()
            if request := stream.input:
                stream.consume(len(request))
                stream.send(b"ok")
            if stream.changed:
                save(stream)
        assert time.monotonic() - start >= 9
        assert stream.error.status is holdfast.Status.TLS_FAILED
        expect_reset(peer.tcp)


def test_a_peer_that_resets_during_that_delay_ends_it(site):
    tls = holdfast.Tls.server(*site.identity, policy="20240503")
    with holdfast.Owner("gateway", 1) as owner, owner.listen(endpoint(HOST)) as listener:
        peer = site.peer("1.2", ciphers="ECDHE-ECDSA-AES128-SHA256")
        [session] = wait_until(lambda: owner.accept(listener))
        with holdfast.Stream(session, tls=tls, tls_keys=[KEY]) as stream:
            shake_hands(peer, stream)
            peer.tcp.sendall(peer.records(b"pay") + peer.records(b"payment")[:-16] + bytes(16))
            pump_until(stream, lambda: stream.input)
            peer.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            peer.tcp.close()
            for _ in range(20):
                if not stream.error:
                    assert select.select([stream], [], [], 20)[0]
                    stream.pump()
            assert stream.error.status is holdfast.Status.TLS_FAILED


def test_a_closed_step_lists_what_was_sent_during_that_delay(rig, site):
    options = holdfast.ServerOptions(
        listen=endpoint(HOST), directory=rig.dir / "store", store_key=site.store_key,
        tls=holdfast.Tls.server(*site.identity, policy="20240503"),
        framing=holdfast.Framing.delimiter(b"\n"))
    with holdfast.Steps(options) as steps:
        peer = site.peer("1.2", ciphers="ECDHE-ECDSA-AES128-SHA256").shake_hands()
        assert steps.next(20).commit()
        peer.tcp.sendall(peer.records(b"pay\n") + peer.records(b"payment\n")[:-16] + bytes(16))
        assert steps.next(20).reply(b"approved\n")
        peer.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert not select.select([peer.tcp], [], [], 1)[0]
        peer.tcp.close()
        with steps.next(45) as closed:
            assert closed.unacknowledged == [b"approved\n"]


DUMPS = """
import ctypes, sys
ctypes.CDLL(sys.argv[1])
import holdfast
PR_GET_DUMPABLE = 3
before = ctypes.CDLL(None).prctl(PR_GET_DUMPABLE)
holdfast.Tls.server(*sys.argv[2:])
print(before, ctypes.CDLL(None).prctl(PR_GET_DUMPABLE))
"""


def test_a_process_that_has_tls_secrets_dumps_no_core(site):
    said = subprocess.check_output(
        [sys.executable, "-B", "-c", DUMPS, Path(program("../lib"), "libholdfast.so.0"),
         *site.identity], cwd=Path(holdfast.__file__).parents[1], text=True)
    assert said == "1 0\n"


AS_ANOTHER_USER = DUMPS + """
import os
os.setuid(65534)
ctypes.CDLL(None).prctl(PR_GET_DUMPABLE + 1, 1)  # As the kernel does where fs.suid_dumpable is 1.
holdfast.Tls.client()
print(ctypes.CDLL(None).prctl(PR_GET_DUMPABLE))
"""


def test_dumps_are_stopped_again_after_a_change_of_user(site):
    said = subprocess.check_output(
        [sys.executable, "-B", "-c", AS_ANOTHER_USER, Path(program("../lib"), "libholdfast.so.0"),
         *site.identity], cwd=Path(holdfast.__file__).parents[1], text=True)
    assert said == "1 0\n0\n"


UNDER_A_LIMIT = """
import ctypes, os, resource, sys
ctypes.CDLL(sys.argv[1])
import holdfast
resource.setrlimit(resource.RLIMIT_MEMLOCK, (1 << 16, 1 << 16))
os.setuid(65534)
libc, PR_GET_DUMPABLE, PR_SET_DUMPABLE = ctypes.CDLL(None), 3, 4
libc.prctl(PR_SET_DUMPABLE, 1)
holdfast.Snapshot.parse(bytes.fromhex(sys.argv[2])).encrypt(bytes(32))
print(libc.prctl(PR_GET_DUMPABLE), len(b"x" * (32 << 20)) >> 20)
"""


def test_any_key_stops_dumps_and_a_limit_on_locked_memory_costs_no_allocation(site):
    with holdfast.Owner("gateway", 1) as owner:
        row = save(accept(site, owner)[1])
    said = subprocess.check_output(
        [sys.executable, "-B", "-c", UNDER_A_LIMIT, Path(program("../lib"), "libholdfast.so.0"),
         row.blob.hex()], cwd=Path(holdfast.__file__).parents[1], text=True)
    assert said == "0 32\n"


LOCKED_AS_ROOT = """
import ctypes, os, sys
ctypes.CDLL(sys.argv[1])
import holdfast
stream = holdfast.Stream(bytes.fromhex(sys.argv[2]), tls_keys=[bytes.fromhex(sys.argv[3])])
os.setuid(65534)
try:
    print(len(b"x" * (32 << 20)) >> 20, flush=True)
except MemoryError:
    os.write(1, b"none\\n")
os._exit(0)
"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="KB20: its pages stay locked, under a limit that it could not raise")
def test_a_root_that_cannot_raise_its_limits_can_allocate_after_it_changes_user(site):
    with holdfast.Owner("gateway", 1) as owner:
        row = save(accept(site, owner)[1])
    said = subprocess.check_output(
        ["prlimit", "--memlock=65536", "setpriv", "--bounding-set=-sys_resource",
         "--inh-caps=-sys_resource", sys.executable, "-B", "-c", LOCKED_AS_ROOT,
         Path(program("../lib"), "libholdfast.so.0"), row.blob.hex(), KEY.hex()],
        cwd=Path(holdfast.__file__).parents[1], text=True)
    if said == "none\n":
        pytest.fail("it could not allocate")
    assert said == "32\n"


def flags_of_mappings_with(secret, pid):
    mappings = re.findall(r"^(\w+)-(\w+) (....) .*?^Anonymous: +(\d+).*?^VmFlags: (.*?)$",
                          Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for start, end, access, anonymous_kib, flags in mappings:
            if access == "rw-p" and int(anonymous_kib):
                at = int(start, 16)
                if secret in os.pread(memory.fileno(), int(end, 16) - at, at):
                    yield flags.split()


def test_a_sessions_secrets_and_the_store_key_cannot_be_swapped(site):
    gateway = site.start_gateway()
    site.terminal("1.3")
    secret = re.search(r"^SERVER_TRAFFIC_SECRET_0 \w+ (\w+)", site.key_log.read_text(), re.M)[1]
    key = site.store_key.read_bytes()
    [worker] = gateway.children()
    gateway.freeze()  # So that its mappings stay as they are.
    for sought, pid in (bytes.fromhex(secret), worker), (key, worker), (key, gateway.pid):
        found = list(flags_of_mappings_with(sought, pid))
        assert found and all("lo" in flags for flags in found)


@pytest.fixture
def till(site):
    """A client's files, and what the application should learn. The subject is a long one."""
    files = site.authority.issue(subject="\1" * 64, unit="\1" * 64)
    return files, ("CN={0},OU={0}".format(r"\01" * 64), fingerprint_of(files[0]))


def test_a_stream_knows_its_clients_certificate_also_from_its_row(site, till):
    tls = holdfast.Tls.server(*site.identity, authorities=site.authority.file)
    identity, expected = till
    with holdfast.Owner("gateway", 1) as owner, owner.listen(endpoint(HOST)) as listener:
        peer = site.peer(identity=identity)
        [session] = wait_until(lambda: owner.accept(listener))
        with holdfast.Stream(session, tls=tls, tls_keys=[KEY]) as stream:
            assert stream.client_certificate is None
            shake_hands(peer, stream)
            assert stream.client_certificate == expected
            row = save(stream)
    assert holdfast.Stream(row.blob, tls_keys=[KEY]).client_certificate == expected


def test_steps_know_the_clients_certificate_through_restarts_until_the_closed_step(rig, site, till):
    identity, expected = till
    options = holdfast.ServerOptions(
        listen=endpoint(HOST), directory=rig.dir / "store", store_key=site.store_key,
        tls=holdfast.Tls.server(*site.identity, authorities=site.authority.file),
        framing=holdfast.Framing.delimiter(b"\n"))

    def take(steps, kind):
        step = steps.next(20)
        assert (step.kind, steps.client_certificate(step.connection)) == (kind, expected)
        return step

    with holdfast.Steps(options) as steps:
        peer = site.peer(identity=identity).shake_hands()
        take(steps, holdfast.StepKind.OPENED).reply(b"welcome\n")
        assert peer.ask("debit") == "welcome"
        peer.wait_acknowledged()
    with holdfast.Steps(options) as steps:
        take(steps, holdfast.StepKind.MESSAGE).reply(b"approved\n")
        assert peer.hear() == "approved"
        peer.shutdown(socket.SHUT_WR)
        take(steps, holdfast.StepKind.CLOSED).roll_back()
    with holdfast.Steps(options) as steps:
        closed = take(steps, holdfast.StepKind.CLOSED)
        connection = closed.connection
        closed.commit()
        wait_until(lambda: steps.client_certificate(connection) is None, "the end")


def test_a_stream_has_no_room_until_its_handshake_is_complete(site):
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner)
        assert stream.room == 0
        shake_hands(peer, stream)
        assert stream.room > 0


def test_a_confirmed_send_is_given_back_if_a_crash_ends_the_handshake(site):
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner)
        peer.hello()
        pump_until(stream, lambda: select.select([peer.tcp], [], [], 0)[0])
        stream.send(b"pay 100\n")
        row = save(stream)
        assert stream.unsent == b"" and b"pay 100" not in row.blob
        stream.free()
    with holdfast.Owner("gateway", 1) as owner:
        # The first load dies before it asks. The third is a restore of a row that was deleted.
        for texts in None, (b"pay 100\n", b""), (b"", b"pay 100\n"):
            with holdfast.Stream(row.blob, tls_keys=[KEY]) as stream:
                holdfast.Stream.resume(owner, [stream])
                assert stream.error
                assert texts is None or (stream.unsent, stream.unsent_in_doubt) == texts
                row = stream.snapshot()


def test_a_long_greeting_does_not_stop_an_unprotected_handshake(site):
    with holdfast.Owner("gateway", 1, plain=True) as owner, owner.listen(
            endpoint(HOST, PORT + 1)) as listener:
        peer = site.peer(port=PORT + 1)
        [session] = wait_until(lambda: owner.accept(listener))
        stream = holdfast.Stream(session, tls=holdfast.Tls.server(*site.identity), tls_keys=[KEY])
        stream.send(b"welcome\n" * 40_000)
        shake_hands(peer, stream)
        assert peer.hear() == "welcome"


@pytest.mark.parametrize("record", ["kept", "freed"])
def test_a_stale_row_gives_back_nothing_to_send_again(site, record):
    with holdfast.Owner("gateway", 1) as owner:
        peer, stream = accept(site, owner)
        stream.send(b"pay 100\n")
        row = save(stream)
        shake_hands(peer, stream)
        assert peer.hear() == "pay 100"
        if record == "freed":
            site.rig.set_hold(1)
            stream.abort()
            session = stream.ticket.id.to_bytes(8, sys.byteorder)
            records = site.rig.dir / "control.sock.gateway.records"
            wait_until(lambda: session not in records.read_bytes(), "the record to go", 90)
        stream.free()
    with holdfast.Owner("gateway", 1) as owner:
        stream = holdfast.Stream(row.blob, tls_keys=[KEY])
        holdfast.Stream.resume(owner, [stream])
        assert (stream.error.status.name, stream.unsent) == (
            "STALE_STORE" if record == "kept" else "GONE", b"")
        assert stream.unsent_in_doubt == b"pay 100\n"


AFTER_ROOT = """
import ctypes, os, sys
ctypes.CDLL(sys.argv[1])
import holdfast
options = holdfast.ServerOptions(
    listen=sys.argv[2], directory=sys.argv[3], framing=holdfast.Framing.delimiter(b"\\n"),
    store_key=sys.argv[4], tls=holdfast.Tls.server(*sys.argv[5:7], authorities=sys.argv[7]))
os.setgid(65534), os.setuid(65534)

class App(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.send(b"%d\\n" % os.getpid())

sys.exit(holdfast.serve(options, App(), 1))
"""


@pytest.mark.parametrize("in_place", [True, False])
def test_a_program_that_gave_up_root_admits_no_newly_revoked_client(rig, site, in_place):
    """It can still read the file that it read as root, but not another of that name."""
    stolen, kept = (site.authority.issue("till") for _ in range(2))
    trusted, home = rig.dir / "trusted.pem", rig.dir / "home"
    trusted.touch(0o600)
    trusted.write_bytes(site.authority.file.read_bytes())
    home.mkdir()
    for path in home, site.store_key:
        os.chown(path, 65534, 65534)
    rig.write_config(service='user = "nobody"')
    rig.cli("reload")
    server = rig.spawn(sys.executable, "-B", "-c", AFTER_ROOT,
                       Path(program("../lib"), "libholdfast.so.0"), endpoint(HOST), home / "store",
                       site.store_key, *site.identity, trusted,
                       cwd=Path(holdfast.__file__).parents[1])
    server.wait_for("serving with")
    old = site.peer(identity=stolen).shake_hands()
    worker = old.ask("who")
    if not in_place:
        trusted.unlink()
        trusted.touch(0o600)
    trusted.write_bytes(site.authority.file.read_bytes() + site.authority.revoke(stolen[0]))
    os.kill(int(worker), signal.SIGKILL)
    assert old.ask("who") != worker

    def is_served(identity):
        try:
            return site.peer(identity=identity).shake_hands().ask("who").isdigit()
        except ConnectionResetError:
            return False

    assert [is_served(stolen), is_served(kept)] == [False, in_place]
