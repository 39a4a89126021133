"""The client library, from Python."""
import array
import contextlib
import copy
import errno
import os
import select
import signal
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from harness import TERMINAL, expect_reset, receive, wait_until
from holdfast import (Commit, Error, Framing, IfTaken, Owner, Position, ServerOptions, Snapshot,
                      SnapshotFields, Status, Steps, Stream, Ticket, _declarations, _native)

GATEWAY = "198.18.1.2:7000"
ROOT = Path(__file__).parents[2]


def test_the_declarations_are_those_of_the_headers():
    made = subprocess.check_output([ROOT / "tools/declare-for-python"], text=True)
    assert made == (ROOT / "python/holdfast/_declarations.py").read_text()


def bare_owner(**options):
    return Owner("gateway", 1, without_versions=True, **options)


def socket_to(peer):
    """A stream shows no socket, so this looks through the process's descriptors."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{number}").startswith("socket:"):
                with socket.socket(fileno=os.dup(number)) as each:
                    if each.getpeername() == peer.getsockname():
                        return each.dup()


def patiently(call, address):
    """An owner that serves sessions waits only 0.1 s for the daemon, which a busy machine can
    exceed."""
    def attempt():
        try:
            return call(address)
        except Error as error:
            if error.status is not Status.NO_DAEMON:
                raise

    return wait_until(attempt, "the daemon")


def accept(host, owner):
    with patiently(owner.listen, GATEWAY) as listener:
        peer = host.connect()
        return peer, wait_until(lambda: owner.accept(listener))[0]


def test_a_successor_learns_which_peers_are_waiting(host):
    with Owner("gateway", 1) as owner:
        pairs = [accept(host, owner) for _ in range(3)]
        requests = [(bytes(session.ticket), Position()) for _, session in pairs]
    with Owner("gateway", 1) as successor:
        assert successor.waiting(requests) == [False, False, False]
        pairs[1][0].sendall(b"debit")
        wait_until(lambda: successor.waiting(requests) == [False, True, False])
        pairs[2][0].sendall(b"d")
        wait_until(lambda: successor.waiting_order(requests) == [2, 1])


def test_a_successor_learns_which_streams_are_waiting(host):
    with Owner("gateway", 1) as owner:
        pairs = [accept(host, owner) for _ in range(2)]
        streams = [Stream(Stream(session).snapshot().blob) for _, session in pairs]
    with Owner("gateway", 1) as successor:
        pairs[1][0].sendall(b"debit")
        wait_until(lambda: Stream.waiting(successor, streams) == [False, True])
        assert Stream.waiting_order(successor, streams) == [1]


@pytest.mark.parametrize("where", ["in the row", "carried"])
def test_a_level_triggered_loop_finds_input_that_the_socket_does_not_show(host, where):
    lines = Framing.delimiter(b"\n")
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        old = Stream(session)
        snapshot = old.snapshot()
        old.confirm(snapshot.version)
        peer.sendall(b"debit\n")
        wait_until(lambda: old.pump() or old.message(lines))
        if where == "in the row":
            snapshot = old.snapshot()
            old.confirm(snapshot.version)
    with Owner("gateway", 1) as owner:
        stream = Stream(snapshot.blob)
        events = [stream.event_fd()]
        assert not select.select(events, [], [], 0)[0]
        Stream.resume(owner, [stream])
        assert stream.readable and stream.wants_write and select.select(events, [], [], 0)[0]
        assert select.select([stream], [], [], 20)[0]
        stream.pump()
        assert stream.message(lines) == (b"debit\n", b"debit")
        assert not stream.readable and not stream.wants_write


def test_a_stream_wants_to_write_exactly_while_confirmed_output_waits(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, left = Stream(session), 20_000_000
        stream.send(bytes(left))
        assert not stream.wants_write
        stream.confirm(stream.snapshot().version)
        assert stream.wants_write
        while left:
            readable = select.select([peer, stream], [], [], 20)[0]
            assert readable
            if peer in readable:
                left -= len(peer.recv(1 << 20))
            if stream in readable:
                stream.pump()
        assert not stream.wants_write


def test_a_freed_stream_leaves_the_users_epoll_set_although_its_socket_lives(host):
    with Owner("gateway", 1) as owner, select.epoll() as poller:
        peer, session = accept(host, owner)
        with Stream(session) as stream, socket_to(peer):  # As a forked child would have it.
            stream.watch(poller.fileno(), 77)
            assert [key for key, _ in poller.poll(20)] == [77]
            stream.abort()
            stream.free()
            assert poller.poll(0) == []


def test_a_loop_that_polls_only_for_reading_is_served_by_the_event_descriptor(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream, left = Stream(session), 20_000_000
        wait_until(lambda: stream.pump() or not select.select([stream.event_fd()], [], [], 0)[0])
        peer.sendall(b"?")
        while left:
            readable = select.select([peer, stream.event_fd()], [], [], 20)[0]
            assert readable
            if peer in readable:
                left -= len(peer.recv(1 << 20))
            if stream.event_fd() in readable:
                stream.pump()
                if stream.input:
                    stream.consume(1)
                    stream.send(bytes(left))
                    stream.confirm(stream.snapshot().version)


def test_a_stream_is_reset_by_input_that_breaks_its_framing(host):
    framing = Framing.function(lambda data: int(data[:1]), limit=5)
    with Owner("gateway", 1) as owner:
        for wrong, status in (b"9", Status.MESSAGE_TOO_LONG), (b"x", Status.BAD_MESSAGE):
            peer, session = accept(host, owner)
            stream = Stream(session)
            peer.sendall(b"3ab" + wrong)
            wait_until(lambda: stream.pump() or len(stream.input) == 4)
            assert stream.message(framing).body == b"3ab"
            stream.consume(3)
            assert stream.message(framing) is None and stream.error.status is status
            expect_reset(peer)


@pytest.mark.parametrize("mistake", ["no_such_name", "__import__('no_such_module')", pytest.param(
    "b''.no_such_method()", marks=pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception, reason="U84: it is blamed on the peer"))])
def test_a_mistake_in_a_framing_function_is_not_blamed_on_the_peer(host, mistake):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(b"3ab")
        wait_until(lambda: stream.pump() or len(stream.input) == 3)
        with pytest.raises((NameError, ImportError, AttributeError)):
            stream.message(Framing.function(lambda _: eval(mistake)))
        assert stream.error is None


def test_garbage_that_meets_a_mistake_in_a_working_framing_function_ends_no_program(host):
    framing = Framing.function(lambda data: 3 if data.startswith(b"3") else eval("no_such_name"))
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(b"3abGET /")
        wait_until(lambda: stream.pump() or len(stream.input) == 8)
        stream.consume(len(stream.message(framing).message))
        assert stream.message(framing) is None and stream.error.status is Status.BAD_MESSAGE


def test_a_socket_option_that_does_not_fit_is_refused(host):
    option = socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2**32 + 5
    with Owner("gateway", 1) as owner:
        _, session = accept(host, owner)
        with pytest.raises(OverflowError):
            session.set_option(*option)
        with pytest.raises(OverflowError):
            Stream(session).set_option(*option)
    with pytest.raises(OverflowError):
        Steps(ServerOptions(listen=GATEWAY, directory=host.dir / "store", socket_options=[option],
                            framing=Framing.delimiter(b"\n")))


@pytest.mark.parametrize("raised", [SystemExit, KeyboardInterrupt, TimeoutError])
def test_a_signal_during_a_framing_function_is_not_blamed_on_the_peer(host, raised):
    signals = [signal.SIGUSR1]

    def measure(data):
        while signals:
            signal.raise_signal(signals.pop())
        return int(data[:1])

    def handler(*_):
        raise raised

    framing, before = Framing.function(measure), signal.signal(signal.SIGUSR1, handler)
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(b"3ab")
        wait_until(lambda: stream.pump() or len(stream.input) == 3)
        with pytest.raises(raised):
            stream.message(framing)
        signal.signal(signal.SIGUSR1, before)
        assert stream.error is None and stream.message(framing).body == b"3ab"


def test_one_framing_does_not_skip_what_another_has_searched(host):
    etx, line = Framing.delimiter(b"\3"), Framing.delimiter(b"\n")
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(b"pay 1\npay 2\n")
        wait_until(lambda: stream.pump() or len(stream.input) == 12)
        assert stream.message(etx) is None
        assert stream.message(line).body == b"pay 1"


def test_a_bare_session_needs_versions_unless_its_owner_does_without(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        peer.sendall(b"ask")
        wait_until(session.read)
        for release in (lambda: session.commit(3)), (lambda: session.write(b"answer")):
            with pytest.raises(Error) as refusal:
                release()
            assert refusal.value.errno == errno.EPERM and not refusal.value.session_ended
        os.write(session.fileno(), b"NEW A")  # This cannot be refused.
        assert receive(peer, 5) == b"NEW A"
        request = session.ticket, Position(output_end=len("old answer"))
    with Owner("gateway", 1) as owner:
        [refusal] = owner.resume([request])
        assert refusal.status is Status.UNCONFIRMED and not refusal.session_ended
    with Owner("gateway", 1, without_versions=True) as owner:
        [session] = owner.resume([request])
        session.write(b"NSWER")
        assert receive(peer, 5) == b"NSWER"


def test_a_write_never_follows_a_number_that_another_thread_has_reused(host):
    with bare_owner() as owner:
        (_, session), (other_peer, other) = accept(host, owner), accept(host, owner)
        number, theirs, own = session.fileno(), other.fileno(), os.dup(session.fileno())
        done = threading.Event()

        def reuse():
            while not done.is_set():
                os.dup2(theirs, number)
                os.dup2(own, number)

        reuser = threading.Thread(target=reuse)
        reuser.start()
        for _ in range(20_000):
            with contextlib.suppress(Error):
                session.write(b"x")
        done.set()
        reuser.join()
        os.close(own)
        other.write(b"yours")
        assert receive(other_peer, 5) == b"yours"


def test_a_reader_of_the_descriptor_takes_the_carried_input_first(host):
    with bare_owner() as owner:
        peer, old = accept(host, owner)
        peer.sendall(b"debit;")
        wait_until(old.read)
    with bare_owner() as owner:
        [session] = owner.resume([(old.ticket, Position())])
        assert session.take_carried_input() == b"debit;"
        session.commit(6)
        peer.sendall(b"credit;")
        assert select.select([session], [], [], 20)[0]
        assert os.read(session.fileno(), 99) == b"credit;"
        session.commit(13)


def test_a_session_passes_to_a_standby(host):
    with bare_owner() as owner, bare_owner(if_taken=IfTaken.STAND_BY) as standby:
        peer, old = accept(host, owner)
        assert old.ticket.protected and old.ticket.peer == "%s:%d" % peer.getsockname()
        assert old.read() is None
        peer.sendall(b"debit;\0credit")
        assert wait_until(old.read) == b"debit;\0credit"
        old.commit(6)
        stored = bytes(old.ticket)
        verdicts = standby.dry_run([(stored, Position(6)), (stored, Position(6))])
        assert verdicts[0] is None and verdicts[1].status is Status.SESSION_OWNED
        owner.release()
        wait_until(lambda: standby.process_events().activated)
        [session] = standby.resume([(stored, Position(6))])
        assert session.read() == b"\0credit"
        assert standby.commit([(session, 13)]) == [None]
        assert session.write(b"ok") == 2
        session.end_output()
        assert peer.recv(3, socket.MSG_WAITALL) == b"ok"
        wait_until(lambda: session.acknowledged() == (2, True))
        session.close()
        assert session.end_reason().status is Status.FINISHED


def test_errors_name_their_cause(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        for action, status, number in [
                (lambda: session.commit(1), Status.PAST_READ, errno.ERANGE),
                (lambda: Owner("gateway", 1), Status.STORE_TAKEN, errno.EBUSY),
                (lambda: Ticket(bytes(128)), Status.DAMAGED_TICKET, errno.EBADMSG),
                (lambda: owner.listen("nowhere"), None, errno.EINVAL)]:
            with pytest.raises(Error) as caught:
                action()
            assert (caught.value.status, caught.value.errno) == (status, number)
            assert not caught.value.session_ended
        with pytest.raises(OverflowError):
            session.commit(2**64)
        with pytest.raises(TypeError):
            copy.copy(session)
        session.free()
        with pytest.raises(Error):
            session.read()
        owner.abandon(session.ticket)
        expect_reset(peer)
        assert owner.resume([(session.ticket, Position())])[0].session_ended


def test_an_unstored_session_arrives_in_the_events(host):
    with Owner("gateway", 1) as owner:
        _, old = accept(host, owner)
    with Owner("gateway", 1) as owner, owner.listen(GATEWAY):
        owner.finish_recovery()

        def arrivals():
            assert select.select([owner], [], [], 20)[0]
            return owner.process_events().accepted

        assert wait_until(arrivals)[0].ticket.id == old.ticket.id


def test_one_transaction_spans_two_streams(host):
    switch = host.net.terminal.open_socket()
    switch.bind((TERMINAL, 9000))
    switch.listen()
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        connecting = patiently(owner.connect, f"{TERMINAL}:9000")
        select.select([], [connecting], [])
        terminal, upstream = Stream(session), Stream(owner.claim(connecting))
        assert upstream.ticket.outbound
        peer.sendall(b"debit;cre")
        wait_until(lambda: terminal.pump() or terminal.input == b"debit;cre")
        upstream.send(terminal.input[:6])
        terminal.consume(6)
        rows = [terminal.snapshot(), upstream.snapshot()]
    assert Snapshot.parse(rows[0].blob) == rows[0]
    with Owner("gateway", 1) as owner, switch.accept()[0] as ledger:
        streams = terminal, upstream = [Stream(row.blob) for row in rows]
        assert Stream.dry_run(owner, streams) == [None, None]
        Stream.resume(owner, streams)
        peer.sendall(b"dit;")
        wait_until(lambda: terminal.pump() or terminal.input == b"credit;")
        upstream.send(terminal.input)
        terminal.consume(7)
        Stream.confirm_all(owner, [(each, each.snapshot().version) for each in streams])
        ledger.settimeout(20)
        assert receive(ledger, 13) == b"debit;credit;"
        assert not terminal.changed and terminal.error is None
        fd = terminal.fileno()
        terminal.abandon(owner)
        assert terminal.error.status is Status.ABORTED and terminal.fileno() == fd
        with open(os.dup2(0, fd)):
            assert terminal.fileno() == -1
        expect_reset(peer)


def test_a_buffer_of_wide_items_is_written_whole(host):
    words = array.array("I", range(100))
    with bare_owner() as owner:
        peer, session = accept(host, owner)
        assert session.write(words) == 400
        assert receive(peer, 400) == words.tobytes()


def saved(record, **fields):
    position = Position(version=record.next_version(), **fields)
    record.confirm(position)
    return position


def test_a_bare_session_with_versions_outlives_table_and_process_and_a_stale_one_does_not(host):
    with Owner("gateway", 1) as owner:
        (peer, old), (doomed_peer, doomed) = accept(host, owner), accept(host, owner)
        old.record.promise_versions()
        peer.sendall(b"debit;")
        wait_until(old.read)
        with pytest.raises(Error) as caught:
            old.commit(6)
        assert caught.value.status is Status.UNCONFIRMED
        position = saved(old.record, input=6)
        old.commit(6)
        stale = saved(doomed.record)
        saved(doomed.record)
    host.drop_state()
    with Owner("gateway", 1) as owner:
        record, refusal = owner.judge([(old.ticket, position), (doomed.ticket, stale)])
        assert refusal.status is Status.STALE_STORE and refusal.session_ended
        expect_reset(doomed_peer)
        with pytest.raises(Error) as caught:
            saved(old.record, input=6)
        assert caught.value.status is Status.FENCED
        [session] = owner.resume([(old.ticket, saved(record, input=6, output_end=2), record)])
        session.write(b"ok")
        assert receive(peer, 2) == b"ok"


def test_a_batch_commits_the_end_of_the_input(host):
    capture = host.capture()
    with bare_owner() as owner:
        peer, session = accept(host, owner)
        peer.sendall(b"debit;")
        peer.shutdown(socket.SHUT_WR)
        wait_until(lambda: session.read() == b"")
        assert owner.commit([Commit(session, 6, input_ended=True)]) == [None]
        wait_until(lambda: capture.trace(peer).acknowledged() == 7)


def test_a_snapshot_goes_into_columns_and_back_with_its_socket_option(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        session.set_option(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 45)
        stream = Stream(session)
        peer.sendall(b"debit;cre")
        wait_until(lambda: stream.pump() or stream.input == b"debit;cre")
        stream.consume(6)
        stream.send(b"ok")
        stream.end_output()
        row = stream.snapshot()
    columns = (bytes(stream.ticket), row.version, 9, b"cre", 0, b"ok", False, True)
    assert row.fields() == (*columns, b"")
    with Owner("gateway", 1) as owner:
        stream = Stream(SnapshotFields(*columns).encode())
        Stream.resume(owner, [stream])
        stream.pump()
        assert (stream.input, peer.recv(3, socket.MSG_WAITALL)) == (b"cre", b"ok")
        with socket_to(peer) as view:
            assert view.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == 45


def test_an_encrypted_snapshot_resumes_with_its_key_alone(host):
    key, other = os.urandom(32), os.urandom(32)
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session)
        peer.sendall(b"card 4111")
        wait_until(lambda: stream.pump() or stream.input == b"card 4111")
        row = stream.snapshot().encrypt(key)
    assert b"4111" not in row
    for load in (lambda: Stream(row), lambda: Snapshot.decrypt(row, other)):
        with pytest.raises(Error) as raised:
            load()
        assert raised.value.status == Status.WRONG_KEY
    with pytest.raises((Error, ValueError), match="32 bytes"):
        Snapshot.decrypt(row, b"short")
    with Owner("gateway", 1) as owner:
        stream = Stream(Snapshot.decrypt(row, other, key).blob)
        Stream.resume(owner, [stream])
        assert (stream.error, stream.input) == (None, b"card 4111")


def test_a_message_past_the_limit_is_named_after_the_streams_patience(host):
    with Owner("gateway", 1) as owner:
        peer, session = accept(host, owner)
        stream = Stream(session, input_limit=10)
        stream.set_patience(1)
        peer.sendall(bytes(100))

        def failed():
            stream.pump()
            if stream.changed and not stream.error:
                stream.confirm(stream.snapshot().version)
            return stream.error

        assert wait_until(failed, timeout=10).status is Status.MESSAGE_TOO_LONG


def test_an_unstored_upstream_session_arrives_apart_from_the_terminals(host):
    switch = host.net.terminal.open_socket()
    switch.bind((TERMINAL, 9000))
    switch.listen()
    with Owner("gateway", 1) as owner:
        connecting = owner.connect(f"{TERMINAL}:9000")
        select.select([], [connecting], [])
        old = owner.claim(connecting)
    with Owner("gateway", 1) as owner:
        owner.finish_recovery()

        def arrivals():
            assert select.select([owner], [], [], 20)[0]
            events = activated, fenced, accepted = owner.process_events()
            assert not (activated or fenced or accepted)
            return events.connected

        assert wait_until(arrivals)[0].ticket.id == old.ticket.id


def test_an_upstream_session_waits_for_the_thread_that_was_told_of_it(host):
    switch = host.net.terminal.open_socket()
    switch.bind((TERMINAL, 9000))
    switch.listen()
    with Owner("gateway", 1) as owner:
        connecting = owner.connect(f"{TERMINAL}:9000")
        select.select([], [connecting], [])
        old = owner.claim(connecting)
    with Owner("gateway", 1) as owner:
        owner.finish_recovery()
        # One thread has made this call, and another makes it before the first takes the session.
        wait_until(lambda: _native.call("owner_process_events", owner.handle)
                   & _declarations.EVENT_CONNECTED)
        assert [each.ticket.id for each in owner.process_events().connected] == [old.ticket.id]
