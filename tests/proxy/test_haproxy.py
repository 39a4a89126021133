"""The real HAProxy runs on the router, between the terminals and the host."""
import pytest
from harness import HOST, PORT, wait_until
from proxy_bed import Mirror, ask, hear, make_keys, own_address

FRONT, BACK = "198.18.0.1", "198.18.1.1"


def start_haproxy(rig, server, bind=""):
    config = rig.dir / "haproxy.cfg"
    config.write_text(f"""
        global
          nbthread 1
          maxconn 1000
        listen gateway
          mode tcp
          bind {FRONT}:{PORT} {bind}
          bind [fd42::1]:{PORT} {bind}
          option log-health-checks
          unique-id-format %ci
          timeout connect 20s
          timeout client 1h
          timeout server 1h
          server one {HOST}:{PORT} {server}\n""")
    haproxy = rig.spawn("/usr/sbin/haproxy", "-db", "-f", config, namespace=rig.net.router)
    wait_until(lambda: len(rig.net.router.run("ss", "-Hltn").splitlines()) == 2, "HAProxy")
    return haproxy


@pytest.mark.parametrize("server", [
    "send-proxy", "send-proxy-v2", "send-proxy-v2 proxy-v2-options crc32c,unique-id"])
def test_terminals_keep_their_addresses_through_a_crash(rig, server):
    mirror = Mirror(rig, "steps", balancers=[BACK])
    start_haproxy(rig, server)
    four, six = rig.connect(FRONT), rig.connect("fd42::1")
    names = {four: own_address(four), six: "[{}]:{}".format(*six.getsockname())}
    for peer, name in names.items():
        assert hear(peer) == f"{name} hello"
    mirror.crash()
    for peer, name in names.items():
        assert ask(peer, "pay") == f"{name} pay"
    assert "resetting" not in mirror.process.output()


@pytest.mark.parametrize("version", ["send-proxy", "send-proxy-v2"])
def test_a_health_check_passes_and_draws_no_complaint(rig, version):
    mirror = Mirror(rig, "callbacks", balancers=[BACK])
    start_haproxy(rig, f"{version} check inter 1h").wait_for("succeeded")
    peer = rig.connect(FRONT)
    assert hear(peer) == f"{own_address(peer)} hello"
    assert "resetting" not in mirror.process.output()


@pytest.mark.parametrize("ends_at", ["balancer", "host"])
def test_with_tls(rig, ends_at):
    context = make_keys(rig)
    if ends_at == "host":
        mirror = Mirror(rig, "steps", "tls", balancers=[BACK])
        start_haproxy(rig, "send-proxy-v2")
    else:
        mirror = Mirror(rig, "steps", balancers=[BACK])
        start_haproxy(rig, "send-proxy-v2-ssl-cn", bind=f"ssl crt {rig.dir}/both.pem")
    with context.wrap_socket(rig.connect(FRONT)) as peer:
        assert hear(peer) == f"{own_address(peer)} hello"
        mirror.crash()
        assert ask(peer, "pay") == f"{own_address(peer)} pay"
