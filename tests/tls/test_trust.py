"""Which certificates a server takes, from its files and from its clients."""
import pytest
from certificates import Authority
from cryptography.x509 import ExtendedKeyUsageOID
from harness import wait_until


def is_served(site, identity, version="1.3"):
    try:
        return site.peer(version, identity).shake_hands().ask("count") == "1"
    except ConnectionResetError:
        return False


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
