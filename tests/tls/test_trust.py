"""Which certificates a server takes, from its files and from its clients."""
import pytest
from certificates import Authority, fingerprint_of
from cryptography.x509 import ExtendedKeyUsageOID
from harness import wait_until


def is_served(site, identity, version="1.3"):
    try:
        return site.peer(version, identity).shake_hands().ask("count") == "1"
    except ConnectionResetError:
        return False


def test_a_handler_knows_each_clients_certificate_also_after_a_crash(site, version):
    testbed = site.start_testbed(server_authorities=site.authority.file)
    expected = {}
    for name, subject in ("till-7", "CN=till-7"), ("Zürich,O=Bank\0", r"CN=Zürich\,O=Bank\00"):
        identity = site.authority.issue(subject=name)
        peer = site.peer(version, identity).shake_hands()
        expected[peer] = f"{subject} {fingerprint_of(identity[0])}"
        assert peer.ask("certificate") == expected[peer]
    testbed.kill()
    site.start_testbed()
    expected[site.peer(version, identity).shake_hands()] = "none"
    assert {each: each.ask("certificate") for each in expected} == expected


def test_a_certificate_for_servers_is_not_a_clients(site, version):
    site.start_testbed(server_authorities=site.authority.file)
    for purpose in None, ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH:
        served = is_served(site, site.authority.issue("till.example", purpose=purpose), version)
        assert served == (purpose != ExtendedKeyUsageOID.SERVER_AUTH)


def test_an_authority_that_is_commented_out_is_not_trusted(rig, site):
    withdrawn, trusted = Authority(rig.dir, "withdrawn"), rig.dir / "trusted.pem"
    trusted.write_text("".join("# " + line for line in withdrawn.file.read_text().splitlines(True))
                       + site.authority.file.read_text())
    site.start_testbed(server_authorities=trusted)
    assert is_served(site, site.authority.issue("till.example"))
    assert not is_served(site, withdrawn.issue("till.example"))


@pytest.mark.parametrize("option", ["server_certificate", "server_authorities"])
def test_a_file_that_is_cut_short_stops_the_start(rig, site, option):
    cut = rig.dir / "cut.pem"
    with open(site.identity[0]) as first:
        cut.write_text(first.read() + site.authority.file.read_text()[:300])
    testbed = site.start_testbed(until="", **{option: cut})
    wait_until(lambda: not testbed.running(), "the refusal")
    assert "cut.pem: it has a damaged certificate" in testbed.output()


def test_a_revoked_certificate_is_refused(rig, site, version):
    revoked, trusted = site.authority.issue("till.example"), rig.dir / "trusted.pem"
    other = Authority(rig.dir, "other")
    trusted.write_bytes(site.authority.revoke(revoked[0]) + site.authority.file.read_bytes())
    kept = site.authority.issue("till.example")
    with trusted.open("ab") as more:
        more.write(other.file.read_bytes() + other.revoke(kept[0]))  # Another issuer's number.
    site.start_testbed(server_authorities=trusted)
    assert not is_served(site, revoked, version)
    assert is_served(site, kept, version)


def test_an_authority_is_revoked_with_those_below_it(rig, site):
    root, trusted = site.authority, rig.dir / "trusted.pem"
    revoked, kept = (Authority(rig.dir, name, root) for name in ("revoked", "kept"))
    middle = Authority(rig.dir, "middle", revoked)
    lowest, cousin = Authority(rig.dir, "lowest", middle), Authority(rig.dir, "cousin", kept)
    authorities = [lowest, middle, revoked, cousin, kept, root]
    trusted.write_bytes(b"".join(each.file.read_bytes() for each in authorities)
                        + root.revoke(revoked.file))
    site.start_testbed(server_authorities=trusted)
    served = [is_served(site, each.issue("till.example")) for each in authorities]
    assert served == [False] * 3 + [True] * 3


def test_a_damaged_revocation_list_stops_the_start(rig, site):
    lines, cut = site.authority.revoke(site.identity[0]).splitlines(True), rig.dir / "cut.pem"
    cut.write_bytes(site.authority.file.read_bytes() + b"".join(lines[:2] + lines[3:]))
    testbed = site.start_testbed(until="", server_authorities=cut)
    wait_until(lambda: not testbed.running(), "the refusal")
    assert "cut.pem: it has a damaged revocation list" in testbed.output()
