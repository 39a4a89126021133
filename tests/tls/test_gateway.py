"""The reference gateway inside TLS."""
import hmac
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
from certificates import DAY, Authority
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from harness import HOST, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program
from harness.terminal import Terminal


def test_half_an_alert_is_refused(site):
    site.start_testbed()
    peer = site.peer("1.2", ciphers="ECDHE-ECDSA-AES128-GCM-SHA256")
    peer.hello()
    server_random = peer.tcp.recv(43, socket.MSG_PEEK | socket.MSG_WAITALL)[11:]
    assert peer.shake_hands().ask("count") == "1"
    client_random, master = map(bytes.fromhex, site.key_log.read_text().split()[-2:])
    # RFC 5246, sections 5 and 6.3, and RFC 5288.
    block, seed = b"", b"key expansion" + server_random + client_random
    chain = seed
    for _ in range(2):
        chain = hmac.digest(master, chain, "sha256")
        block += hmac.digest(master, chain + seed, "sha256")

    def record(number, kind, clear):
        number, start = number.to_bytes(8, "big"), bytes([kind, 3, 3, 0])
        body = number + AESGCM(block[:16]).encrypt(block[32:36] + number, clear,
                                                   number + start + bytes([len(clear)]))
        return start + bytes([len(body)]) + body

    peer.tcp.sendall(record(2, 23, b"count\n"))
    assert peer.hear() == "2"
    peer.tcp.sendall(record(3, 21, b"\2"))
    expect_reset(peer.tcp)


def test_sessions_in_every_state_survive_kills(rig, site, version):
    capture, gateway = rig.capture(), site.start_gateway(workers=2)
    idle, mid_record, mid_message, download, waiting = terminals = [
        site.terminal(version) for _ in range(5)]
    for _ in range(3):
        record = mid_record.socket.records(mid_record.frame(3000))
        mid_record.socket.tcp.sendall(record[:1000])
        # The first record ends one request and begins the next.
        frames = mid_message.frame() + mid_message.frame(200_000)
        mid_message.socket.sendall(frames[:-1])
        download.send(reply=2_000_000)
        for each in terminals:
            each.socket.wait_acknowledged()
        gateway.kill()
        waiting.send()
        gateway = site.start_gateway(workers=2)
        mid_record.socket.tcp.sendall(record[1000:])
        mid_message.socket.sendall(frames[-1:])
        for each in terminals:
            each.exchange()
    for each in terminals:
        capture.trace(each.socket.tcp).assert_only_stalled()
        each.finish()
    rig.wait_status(live=0, held=0)


@pytest.mark.parametrize("kind", ["ec", "rsa"])
def test_each_cipher_of_tls_1_2_survives(site, kind):
    site.identity = site.authority.issue(HOST, kind=kind)
    gateway = site.start_gateway("--tls-policy", "legacy")
    suites = [f"ECDHE-{'ECDSA' if kind == 'ec' else 'RSA'}-{each}" for each in (
        "AES128-GCM-SHA256", "AES256-GCM-SHA384", "CHACHA20-POLY1305", "AES128-SHA256",
        "AES256-SHA384", "AES128-SHA", "AES256-SHA")]
    if kind == "rsa":
        suites += ["AES128-GCM-SHA256", "AES256-GCM-SHA384", "AES128-SHA256", "AES256-SHA256",
                   "AES128-SHA", "AES256-SHA"]
    terminals = [site.terminal("1.2", ciphers=each) for each in suites]
    gateway.kill()
    site.start_gateway()
    for each in terminals:
        each.exchange(reply=50_000)
        each.finish()


@pytest.mark.parametrize("names,taken", [(["tls13", "AWS-CRT-SDK-TLSv1.3"], 1), (["", "modern"], 2),
                                         (["cbc", "20240503", "default_tls13"], 4),
                                         (["legacy"], 6)])
def test_each_policy_takes_its_own_suites_and_no_others(site, names, taken):
    def is_served(version, ciphers):
        try:
            return site.peer(version, ciphers=ciphers).shake_hands().ask("count") == "1"
        except ConnectionResetError:
            return False

    suites = ["ECDHE+AESGCM:ECDHE+CHACHA20", "ECDHE+AES+SHA256", "ECDHE+AES+SHA384",
              "ECDHE+AES+SHA1", "kRSA+AESGCM:kRSA+AES+SHA1:kRSA+AES+SHA256"]
    others = ":!".join(["@SECLEVEL=0:ALL:eNULL", *":".join(suites).split(":")])
    offers = [("1.3", None), *(("1.2", each) for each in [*suites, others])]
    site.identity = site.authority.issue(HOST, kind="rsa")
    for name in names:
        testbed = site.start_testbed(server_policy=name)
        assert [each for each in offers if is_served(*each)] == offers[:taken], name
        testbed.kill()


def test_a_handshake_is_neither_a_request_nor_a_reply(rig, site, version):
    site.start_gateway()
    idle = [site.peer(version).shake_hands() for _ in range(3)]
    wait_until(lambda: rig.cli("sessions", "--json").stdout.count('"uncommitted_bytes":0') == 3)
    site.terminal(version)
    status = rig.status()
    assert (status["totals"]["requests"], status["totals"]["replies"]) == (1, 1)
    assert status["unanswered"] == 0 and idle


def test_a_table_loss_changes_nothing(rig, site):
    gateway = site.start_gateway()
    terminal = site.terminal()
    gateway.kill()
    rig.drop_state()
    terminal.send()
    site.start_gateway()
    terminal.exchange()


def test_a_crash_in_a_handshake_resets_that_connection_alone(rig, site, version):
    gateway = site.start_gateway()
    terminal, unfinished = site.terminal(version), site.peer(version)
    unfinished.hello()
    unfinished.tcp.recv(1, socket.MSG_PEEK)
    gateway.kill()
    site.start_gateway()
    expect_reset(unfinished.tcp)
    terminal.exchange()
    rig.wait_status(live=1, held=0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="KB25: a handshake's state is not saved")
def test_a_handshake_outlasts_a_crash(site):
    gateway = site.start_gateway()
    unfinished = site.peer()
    unfinished.hello()
    unfinished.tcp.recv(1, socket.MSG_PEEK)
    gateway.kill()
    site.start_gateway()
    try:
        Terminal(unfinished.shake_hands()).exchange()
    except ConnectionError as error:
        pytest.fail(str(error))


def test_stored_sessions_go_on_as_they_began(rig, site):
    without_tls = "--store-key", str(site.store_key)
    gateway = rig.start_gateway(*without_tls, workers=1)
    clear = rig.terminal()
    clear.exchange()
    assert gateway.terminate() == 0
    gateway = site.start_gateway()
    secure = site.terminal()
    clear.exchange()
    gateway.kill()
    rig.start_gateway(*without_tls, workers=1)
    clear.exchange()
    secure.exchange()


def test_an_installed_tree_has_tls(rig, site):
    for component in ("library", "drill"):
        subprocess.run(["cmake", "--install", program(".."), "--component", component, "--prefix",
                        rig.dir / "usr"], check=True)

    def start():
        gateway = rig.spawn(rig.dir / "usr/bin/holdfast-gateway", "--listen", endpoint(HOST),
                            "--dir", rig.dir / "store", *site.flags())
        wait_until(lambda: "serving" in gateway.output(), "the gateway")
        return gateway

    gateway, terminal = start(), site.terminal()
    libraries = Path(f"/proc/{gateway.pid}/maps").read_text()
    assert "libssl" in libraries and program("../lib") not in libraries
    gateway.kill()
    start()
    terminal.exchange()


def test_client_certificates_are_required_and_verified(rig, site, version):
    flags = "--tls-client-ca", str(site.authority.file)
    gateway = site.start_gateway(*flags)
    terminal = site.terminal(version, site.authority.issue("till.example"))
    for identity in (None, Authority(rig.dir, "stranger").issue("till.example"),
                     site.authority.issue("till.example", lifetime=-DAY)):
        with pytest.raises(ConnectionError):
            site.terminal(version, identity)
    wait_until(lambda: "TLS failed" in gateway.output())
    gateway.kill()
    site.start_gateway(*flags)
    terminal.exchange()


def test_an_empty_name_for_the_clients_authorities_is_refused(rig, site):
    certificate, key = site.authority.issue("gateway.example")
    (rig.dir / "any.key").write_bytes(bytes(32))
    gateway = rig.start_gateway("--store-key", rig.dir / "any.key", "--tls-cert", certificate,
                                "--tls-key", key, "--tls-client-ca", "", wait=False)
    assert gateway.wait() != 0 and "--tls-client-ca" in gateway.output()


def test_bad_input_resets_its_session_alone(rig, site, version):
    site.start_gateway()
    terminal, spoiled = site.terminal(version), site.terminal(version)
    record = bytearray(spoiled.socket.records(spoiled.frame()))
    record[-1] ^= 1
    spoiled.socket.tcp.sendall(record)
    assert expect_reset(spoiled.socket.tcp) == b""

    replayed = site.terminal(version)
    record = replayed.socket.records(replayed.frame())
    replayed.socket.tcp.sendall(record)
    replayed.receive()
    replayed.socket.tcp.sendall(record)
    assert expect_reset(replayed.socket.tcp) == b""

    clear = rig.terminal()
    clear.send(size=100)
    assert expect_reset(clear.socket) == b""
    with pytest.raises(ConnectionResetError):
        site.terminal("1.2", ciphers="AES128+SHA256:!AESGCM")
    terminal.exchange()


def test_the_gateway_closes_after_close_notify_alone(site, version):
    site.start_gateway()
    terminal = site.terminal(version)
    terminal.send(reply=300_000)
    terminal.socket.close_notify()
    terminal.receive_all()
    assert terminal.socket.recv(1) == b"" and terminal.socket.tcp.recv(1) == b""


def test_the_handler_sees_only_sessions_that_shook_hands_and_how_they_ended(rig, site):
    site.start_testbed(handshake_ms=500)
    assert expect_reset(site.peer().tcp) == b""
    rig.processes[-1].kill()
    testbed = site.start_testbed()
    unfinished = site.peer()
    unfinished.hello()
    unfinished.tcp.recv(1)
    testbed.kill()
    site.start_testbed()
    expect_reset(unfinished.tcp)

    def end(finish):
        peer, before = site.peer().shake_hands(), len(site.records())
        assert peer.ask("count") == "1"
        peer.sendall(b"rest")
        finish(peer)
        assert peer.hear() == "bye rest" and peer.recv(1) == b""
        wait_until(lambda: len(site.records()) > before)

    end(lambda peer: peer.shutdown(socket.SHUT_WR))
    end(lambda peer: peer.tcp.shutdown(socket.SHUT_WR))
    assert site.records() == ["closed: the session was closed in order",
                              "closed: the session was closed, but the peer sent no close_notify"]


def test_a_callback_that_throws_is_undone(site):
    site.start_testbed()
    victim, thrower = (site.peer().shake_hands() for _ in range(2))
    thrower.say("spoil " + victim.ask("id"))
    expect_reset(thrower.tcp)
    assert victim.ask("count") == "1"


def test_input_goes_on_after_our_close_notify_and_a_crash(site, version):
    testbed = site.start_testbed()
    peer = site.peer(version).shake_hands()
    late = peer.records(b"half-close\n"), peer.records(b"record late\n")
    peer.tcp.sendall(late[0])
    assert peer.recv(1) == b""
    testbed.kill()
    peer.tcp.sendall(late[1])
    site.start_testbed()
    wait_until(lambda: site.records() == ["late"])


def test_the_store_holds_no_secret_in_clear(rig, site):
    gateway = site.start_gateway()
    for version in ("1.2", "1.3"):
        Terminal(site.peer(version).shake_hands()).exchange()
    gateway.kill()
    files = filter(Path.is_file, (rig.dir / "store").rglob("*"))
    stored = b"".join(each.read_bytes() for each in files)
    secrets = [line.split()[2] for line in site.key_log.read_text().splitlines() if line[0] != "#"]
    assert stored and len(secrets) == 6
    assert not any(bytes.fromhex(each) in stored for each in secrets)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_no_policy_enables_an_old_version(rig, site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    gateway = site.start_gateway("--tls-policy", "legacy")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1
    context.set_ciphers("ALL:@SECLEVEL=0")
    context.load_verify_locations(site.authority.file)
    with pytest.raises(ConnectionResetError):
        context.wrap_socket(rig.connect(), server_hostname=HOST)
    gateway.wait_for("TLS failed: unsupported protocol")


def test_options_that_cannot_work_are_refused(tmp_path):
    authority = Authority(tmp_path)
    (certificate, key), (_, other_key) = authority.issue(HOST), authority.issue(HOST)
    (tmp_path / "key").write_bytes(bytes(32))
    good = {"--store-key": tmp_path / "key", "--tls-cert": certificate, "--tls-key": key}
    for change, complaint in (({"--store-key": None}, "requires --store-key"),
                              ({"--tls-key": None}, "requires --tls-key"),
                              ({"--tls-key": other_key}, f"cannot use {certificate} with"),
                              ({"--tls-cert": key}, "cannot use"),
                              ({"--tls-cert": tmp_path / "none"}, "cannot read"),
                              ({"--tls-client-ca": key}, "has no certificate"),
                              ({"--tls-policy": "none"}, "the policy none"),
                              ({"--tls-policy": "20170210"}, "tls13, modern, cbc or legacy")):
        flags = [word for pair in (good | change).items() if pair[1] for word in pair]
        result = subprocess.run([program("holdfast-gateway"), "--listen", endpoint(HOST), "--dir",
                                 tmp_path / "store", "--dry-run", *flags],
                                capture_output=True, text=True,
                                env={"HOLDFAST_SOCKET": str(tmp_path / "none")})
        assert result.returncode != 0 and complaint in result.stderr
