"""The files of version records, and the refill of a lost table from them."""
import contextlib
import json
import os
import socket
import struct
import time

import pytest

from harness import PuppetError, expect_reset, wait_until
from harness.rig import program
from operating import SMALL, ask, peer_of, reasons, reload

HEADER, SLOT, ID_AT, BOOT_ID_AT = 4096, 160, 32, 16
OTHER = '[[service]]\nname = "other"\nport = 7001\n'


def file_of(rig, service="gateway"):
    return rig.dir / f"control.sock.{service}.records"


def slots(path):
    """Where each session's record is, by its id."""
    data = path.read_bytes()
    found = {struct.unpack_from("=Q", data, at + ID_AT)[0]: at
             for at in range(HEADER, len(data), SLOT)}
    found.pop(0, None)
    return found


def overwrite(path, at, data):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(data)


def serving(rig, count, **config):
    """The daemon, the gateway, and terminals that have each been answered."""
    daemon, gateway = rig.start_daemon(**{"top": SMALL, **config}), rig.start_gateway()
    terminals = [rig.terminal() for _ in range(count)]
    for each in terminals:
        each.exchange()
    return daemon, gateway, terminals


def test_records_outlive_the_daemon_and_the_table_together(rig):
    daemon, gateway, terminals = serving(rig, 5)
    assert len(slots(file_of(rig))) == 5 and file_of(rig).stat().st_mode & 0o077 == 0
    gateway.kill()
    daemon.kill()
    rig.net.replace_host()
    daemon = rig.start_daemon()
    assert rig.status()["held"] == 5
    daemon.wait_for("refilled the table with 5")
    rig.net.host_up()
    rig.start_gateway()
    for each in terminals:
        each.exchange()


@pytest.mark.races_a_clock
def test_peers_are_reset_on_time_after_a_loss_although_no_application_returns(rig):
    _, gateway, terminals = serving(rig, 10, hold_seconds=3)
    gateway.kill()
    began = time.monotonic()
    rig.drop_state()
    dropped = time.monotonic()  # The hold began between these two times.
    for each in terminals:
        expect_reset(each.socket)
    assert began + 3 <= time.monotonic() < dropped + 9
    wait_until(lambda: rig.status()["resets"] == {"hold_expired": 10})


def test_keep_alives_are_answered_when_table_and_daemon_go_and_the_gateway_lives(rig):
    daemon, gateway, [terminal] = serving(rig, 1)
    terminal.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in [(socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1),
                          (socket.TCP_KEEPCNT, 2)]:
        terminal.socket.setsockopt(socket.IPPROTO_TCP, option, value)
    gateway.freeze()
    rig.drop_state()
    daemon.kill()
    gateway.thaw()
    time.sleep(6)
    rig.start_daemon()
    terminal.exchange()


def test_sessions_that_a_live_gateway_takes_back_count_as_resumed(rig):
    daemon, gateway, _ = serving(rig, 3)
    gateway.freeze()
    rig.drop_state()
    assert rig.status()["provisional"] == 3
    time.sleep(1)  # For the daemon to see them held.
    gateway.thaw()
    wait_until(lambda: "3 sessions resumed, 0 reset" in daemon.output(), "the summary")


def test_each_drop_of_the_table_gets_one_summary(rig):
    daemon, _, _ = serving(rig, 3)
    for drops in range(1, 6):
        rig.drop_state()
        wait_until(lambda: daemon.output().count("recovery over") >= drops, f"summary {drops}")
    assert daemon.output().count("recovery over") == 5
    assert daemon.output().count("3 sessions resumed, 0 reset") == 5


def test_newcomers_do_not_take_the_places_of_a_full_tables_sessions(rig):
    _, gateway, terminals = serving(rig, 15, top="max_sessions = 16\ninput_copy_mib = 8")
    gateway.freeze()
    rig.drop_state()
    for _ in range(20):
        with contextlib.suppress(OSError):
            rig.connect(timeout=0.2)
    gateway.thaw()
    for each in terminals:
        each.exchange()


def test_a_session_that_was_reset_stays_reset_after_a_loss_and_its_peer_hears(rig):
    _, gateway, [doomed, other] = serving(rig, 2)
    gateway.kill()
    with rig.net.dropping():
        rig.cli("reset", "--peer", peer_of(doomed.socket))
        rig.drop_state()
    assert rig.status()["held"] == 1
    expect_reset(doomed.socket)
    rig.start_gateway()
    other.exchange()
    assert reasons(rig, doomed.socket) == ["reset_by_operator"]


def test_only_the_latest_session_of_an_address_pair_is_refilled(rig):
    rig.start_daemon(top=SMALL)
    gateway = rig.start_gateway(workers=1)
    first = rig.terminal(source_port=41000)
    first.exchange()
    [at] = slots(file_of(rig)).values()
    earlier = file_of(rig).read_bytes()[at:at + SLOT]
    first.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    first.socket.close()
    rig.wait_status(live=0)
    second = rig.terminal(source_port=41000)
    second.exchange()
    gateway.kill()
    free = next(place for place in range(HEADER, HEADER + 3 * SLOT, SLOT)
                if place not in slots(file_of(rig)).values())
    overwrite(file_of(rig), free, earlier)  # As if nobody had noticed its end.
    rig.drop_state()
    rig.start_gateway(workers=1)
    second.exchange()


def test_a_record_in_another_services_file_refills_nothing(rig):
    _, gateway, _ = serving(rig, 1, service=OTHER)
    gateway.kill()
    [at] = slots(file_of(rig)).values()
    overwrite(file_of(rig, "other"), at, file_of(rig).read_bytes()[at:at + SLOT])
    overwrite(file_of(rig), at, bytes(SLOT))
    rig.drop_state()
    assert [each["held"] for each in ask(rig, "status")["services"]] == [0, 0]


@pytest.mark.parametrize("loss", [False, True], ids=["table-kept", "table-lost"])
@pytest.mark.parametrize("harm", ["emptied", "halved", "noise", "another-boot"])
def test_a_ruined_file_costs_its_sessions_a_reset_and_nothing_more(rig, harm, loss):
    daemon, gateway, terminals = serving(rig, 4)
    gateway.kill()
    path, size = file_of(rig), file_of(rig).stat().st_size
    if harm == "noise":
        overwrite(path, HEADER, os.urandom(size - HEADER))
    elif harm == "another-boot":
        overwrite(path, BOOT_ID_AT, b"not this")
    else:
        os.truncate(path, 0 if harm == "emptied" else size // 2)
    if loss:
        rig.drop_state()
    rig.start_gateway()
    for each in terminals:
        expect_reset(each.socket)
    with contextlib.suppress(ConnectionError):  # If it finds no free record, the daemon looks.
        rig.terminal().exchange()
    wait_until(lambda: len(slots(path)) <= len(terminals) + 1, "the noise to be cleared")
    rig.terminal().exchange()
    assert daemon.running()


def test_records_are_freed_after_their_entries(rig):
    _, _, terminals = serving(rig, 6, hold_seconds=1)
    for each in terminals[:3]:
        each.finish()
    rig.cli("reset", "--peer", peer_of(terminals[3].socket))
    wait_until(lambda: len(slots(file_of(rig))) == 2, "four records to be freed", 30)
    assert set(slots(file_of(rig))) == {int(each["id"], 16) for each in ask(rig, "sessions")}


def test_a_peer_that_keeps_reusing_its_port_does_not_fill_the_file(rig):
    rig.start_daemon(top="max_sessions = 8\ninput_copy_mib = 8")
    rig.start_gateway()
    for _ in range(2 * (file_of(rig).stat().st_size - HEADER) // SLOT):
        terminal = rig.terminal(source_port=41000)
        terminal.exchange()
        terminal.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        terminal.socket.close()
        time.sleep(0.01)


def test_the_file_grows_with_the_table_and_goes_with_its_service(rig):
    _, gateway, terminals = serving(rig, 8, top="max_sessions = 16\ninput_copy_mib = 8",
                                    service=OTHER)
    reload(rig)
    assert not file_of(rig, "other").exists()
    terminals += [rig.terminal() for _ in range(400)]
    for each in terminals:
        each.exchange()
    gateway.kill()
    rig.drop_state()
    rig.start_gateway()
    for each in terminals:
        each.exchange()


def in_memory(rig, size, *command):
    """A command line that runs with the socket's folder on a tmpfs of its own."""
    (rig.dir / "run").mkdir(exist_ok=True)
    text = rig.write_config(top=SMALL).read_text()
    rig.config_path.write_text(text.replace("/control.sock", "/run/control.sock"))
    return rig.spawn("unshare", "--mount", "sh", "-c",
                     f'mount -t tmpfs -o size={size} none {rig.dir}/run && exec "$@"', "sh",
                     program("holdfast"), *command, "--config", rig.config_path)


def test_a_daemon_with_no_room_for_the_records_says_so_and_attaches_nothing(rig):
    daemon = in_memory(rig, "64k", "daemon")
    assert daemon.wait() == 1
    assert "gateway.records" in daemon.output() and "No space left" in daemon.output()
    assert "not running" in rig.cli("check", "--config", rig.config_path).stdout
    assert rig.net.host.run("nft", "list", "tables") == ""


def test_check_warns_of_records_on_a_disk(rig):
    def level(output):
        return next(each["level"] for each in json.loads(output) if each["subject"] == "records")

    checked = in_memory(rig, "8m", "check", "--json")
    assert checked.wait() == 0 and level(checked.output()) == "ok"
    rig.config_path.write_text(f'socket = "/usr/holdfast/control.sock"\nstate_dir = "{rig.dir}"')
    assert level(rig.cli("check", "--config", rig.config_path, "--json").stdout) == "warning"


def test_a_service_that_cannot_have_its_records_keeps_no_other_from_resuming(rig):
    folder = rig.dir / "control.sock.other.records.new"
    daemon, gateway, terminals = serving(rig, 2, service=OTHER)
    daemon.kill()
    gateway.kill()
    file_of(rig, "other").unlink()
    folder.mkdir()  # No draft of a new file can be made.
    rig.start_daemon()
    rig.start_gateway()
    for each in terminals:
        each.exchange()
    rig.drop_state()
    terminals[0].exchange()
    assert [(each["service"], each["kind"]) for each in ask(rig, "status")["obstacles"]] == [
        ("other", "records")]
    folder.rmdir()
    wait_until(lambda: not ask(rig, "status")["obstacles"], "the file to be made")
    assert rig.start_puppet(listen=None, service="other").state()["active"]


@pytest.mark.parametrize("end", ["killed", "taken-over"])
def test_a_file_that_is_deleted_while_the_gateway_hangs_costs_no_session(rig, end):
    daemon, gateway, terminals = serving(rig, 8)
    gateway.freeze()
    file_of(rig).unlink()
    wait_until(lambda: "has been made again" in daemon.output(), "the new file")
    if end == "killed":
        gateway.kill()
    rig.start_gateway(*["--take-over"] * (end == "taken-over"))
    for each in terminals:
        each.exchange()


def test_a_lost_table_is_refilled_from_a_deleted_file_that_a_hung_gateway_has(rig):
    daemon, gateway, [doomed, *terminals] = serving(rig, 8)
    gateway.freeze()
    file_of(rig).unlink()
    wait_until(lambda: "has been made again" in daemon.output(), "the new file")
    with rig.net.dropping():
        rig.cli("reset", "--peer", peer_of(doomed.socket))
        rig.drop_state()
        assert rig.status()["held"] == len(terminals)
    gateway.kill()
    rig.start_gateway()
    for each in terminals:
        each.exchange()


def test_a_fenced_owner_confirms_nothing_in_a_deleted_file(rig, stage):
    talk = stage.open()
    talk.exchange()
    stage.app.finish_recovery()
    stage.app.process.freeze()
    file_of(rig).unlink()
    wait_until(lambda: "has been made again" in stage.daemon.output(), "the new file")
    heir = rig.start_puppet(listen=None, if_taken="take_over")
    old = talk.session
    talk.resume(heir)
    stage.daemon.freeze()
    stage.app.process.thaw()
    with pytest.raises(PuppetError, match="fenced"):
        old.save()
    talk.verify()


def test_an_owner_that_is_fenced_before_it_has_moved_its_records_loses_none(rig, stage):
    """It has asked for the new file, but hangs again before the answer comes."""
    talk = stage.open()
    talk.exchange()
    stage.app.finish_recovery()
    stage.app.process.freeze()
    file_of(rig).unlink()
    wait_until(lambda: "has been made again" in stage.daemon.output(), "the new file")
    wait_until(lambda: not rig.status()["owners"][0]["connected"], "the hang-up")
    stage.daemon.freeze()
    stage.app.process.thaw()

    def has_said_hello():
        """The fourth column is what it has sent, and the daemon has not read."""
        return any(int(line.split()[3]) > 0 for line in rig.net.host.run("ss", "-Hxp").splitlines()
                   if f"pid={stage.app.process.pid}," in line)

    wait_until(has_said_hello, "the hello")
    stage.app.process.freeze()
    stage.daemon.thaw()
    wait_until(lambda: rig.status()["owners"][0]["connected"], "the rejoin")
    talk.resume(rig.start_puppet(listen=None, if_taken="take_over"))
    talk.verify()


def test_a_deleted_file_is_closed_once_its_records_have_moved(rig):
    daemon, _, _ = serving(rig, 8)
    file_of(rig).unlink()
    wait_until(lambda: "has been made again" in daemon.output(), "the new file")

    def is_closed():
        with contextlib.suppress(FileNotFoundError):
            return not any("records (deleted)" in os.readlink(each.path)
                           for each in os.scandir(f"/proc/{daemon.pid}/fd"))

    wait_until(is_closed, "the daemon to close the old one")


def test_no_session_is_offered_whose_fenced_owner_has_yet_to_move_its_record(rig, stage):
    talk = stage.open()
    talk.peer_sends(10)
    talk.app_reads(10)
    stage.app.process.freeze()
    stage.daemon.terminate()
    file_of(rig).unlink()
    daemon = rig.start_daemon()
    daemon.freeze()
    stage.app.process.thaw()
    wait_until(lambda: int(rig.net.host.run("ss", "-Hxl", "src", rig.socket_path).split()[2]),
               "its connection")
    time.sleep(0.1)  # For its hello.
    stage.app.process.freeze()
    daemon.thaw()
    heir = rig.start_puppet(if_taken="take_over")
    heir.finish_recovery()
    wait_until(lambda: rig.status()["resets"] == {"no_record": 1}, "the reset")
    assert heir.try_accept() is None


@pytest.mark.parametrize("owner, file", [("hangs", "lost"), ("hangs", "kept"), ("dies", "lost")])
def test_no_session_is_offered_as_new_that_a_fenced_owner_could_confirm(rig, stage, owner, file):
    talk = stage.open()
    talk.peer_sends(10)
    talk.app_reads(10)
    (stage.app.process.freeze if owner == "hangs" else stage.crash)()
    stage.daemon.terminate()
    if file == "lost":
        file_of(rig).unlink()
    rig.start_daemon()
    heir = rig.start_puppet(if_taken="take_over")
    heir.finish_recovery()
    if (owner, file) == ("hangs", "lost"):
        wait_until(lambda: rig.status()["resets"] == {"no_record": 1}, "the reset")
        assert heir.try_accept() is None
        expect_reset(talk.peer)
    else:
        assert len(heir.accept().read(10)) == 10
