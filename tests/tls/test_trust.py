"""Which certificates a server takes, from its files and from its clients."""
import ssl
import subprocess
from pathlib import Path

import pytest
from certificates import Authority, fingerprint_of
from cryptography.x509 import ExtendedKeyUsageOID
from harness import HOST, wait_until
from peers import Peer, context_for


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


def test_a_namesake_of_its_revoked_issuer_does_not_save_an_authority(rig, site):
    root, trusted = site.authority, rig.dir / "trusted.pem"
    (rig.dir / "new").mkdir()
    old, new = (Authority(folder, "regional", root) for folder in (rig.dir, rig.dir / "new"))
    below_old, below_new = Authority(rig.dir, "first", old), Authority(rig.dir, "second", new)
    authorities = [root, old, new, below_old, below_new]
    trusted.write_bytes(b"".join(each.file.read_bytes() for each in authorities)
                        + root.revoke(old.file))
    site.start_testbed(server_authorities=trusted)
    assert not is_served(site, below_old.issue("till")) and is_served(site, below_new.issue("till"))


def test_a_list_that_may_name_a_missing_issuer_stops_the_start(rig, site):
    root, trusted = site.authority, rig.dir / "trusted.pem"
    regional = Authority(rig.dir, "regional", root)
    trusted.write_bytes(root.file.read_bytes() + root.revoke(regional.file)
                        + Authority(rig.dir, "issuing", regional).file.read_bytes())
    testbed = site.start_testbed(until="", server_authorities=trusted)
    wait_until(lambda: "serving" in testbed.output() or not testbed.running(), "the verdict")
    assert "may name /CN=regional, which issued /CN=issuing" in testbed.output()


@pytest.mark.parametrize("version", ["1.2", "1.3"])
def test_a_root_that_is_marked_as_rejected_settles_the_doubt_and_is_not_trusted(rig, site, version):
    own, trusted, far = site.authority, rig.dir / "trusted.pem", Authority(rig.dir, "far")
    partner, stranger = (Authority(rig.dir, name, far) for name in ("partner", "stranger"))
    rejected = subprocess.run(["openssl", "x509", "-addreject", "anyExtendedKeyUsage",
                               "-in", far.file], check=True, capture_output=True).stdout
    stolen, chained = own.issue("till"), [each.issue("till") for each in (partner, stranger)]
    for (certificate, _), issuer in zip(chained, (partner, stranger), strict=True):
        with open(certificate, "ab") as chain:
            chain.write(issuer.file.read_bytes() + far.file.read_bytes())
    trusted.write_bytes(own.file.read_bytes() + own.revoke(stolen[0])
                        + partner.file.read_bytes() + rejected)
    site.start_testbed(server_authorities=trusted)
    tills = [own.issue("till"), partner.issue("till"), *chained, stolen, far.issue("till")]
    assert [is_served(site, each, version) for each in tills] == [True] * 3 + [False] * 3


@pytest.mark.parametrize("kinship", ["siblings", "strangers that sign no authorities"])
def test_authorities_with_lists_need_no_root(rig, site, kinship):
    roots = [site.authority, site.authority if kinship == "siblings" else Authority(rig.dir, "far")]
    text, stolen, kept = b"", [], []
    for name, root in zip(("first", "second"), roots, strict=True):
        authority = Authority(rig.dir, name, root, None if kinship == "siblings" else 0)
        stolen.append(authority.issue("till"))
        kept.append(authority.issue("till"))
        text += authority.file.read_bytes() + authority.revoke(stolen[-1][0])
    (rig.dir / "trusted.pem").write_bytes(text)
    site.start_testbed(server_authorities=rig.dir / "trusted.pem")
    assert [is_served(site, each) for each in stolen + kept] == [False, False, True, True]


@pytest.mark.parametrize("flaw", ["none", "list", "key"])
def test_a_standby_takes_over_with_the_files_as_they_are_then(site, flaw):
    stolen, kept, renewed = (site.authority.issue(name) for name in ("till", "till", HOST))
    trusted = site.rig.dir / "trusted.pem"
    trusted.write_bytes(site.authority.file.read_bytes())
    active = site.start_testbed(server_authorities=trusted)
    old = site.peer(identity=kept).shake_hands()
    assert old.ask("count") == "1"
    standby = site.start_testbed(until="standing by", standby=1, server_authorities=trusted)
    with trusted.open("ab") as more:
        more.write(site.authority.revoke(stolen[0])[:100 if flaw == "list" else None])
    expected = Path((site.identity if flaw == "key" else renewed)[0]).read_text()
    for index in range(1 if flaw == "key" else 2):
        Path(renewed[index]).rename(site.identity[index])
    active.kill()
    standby.wait_for("serving")
    assert old.ask("count") == "2"
    assert not is_served(site, stolen)
    if flaw == "list":
        assert not is_served(site, kept) and "Every handshake is refused" in standby.output()
    else:
        presented = site.peer(identity=kept).shake_hands().tls.getpeercert(True)
        assert presented == ssl.PEM_cert_to_DER_cert(expected)


@pytest.mark.parametrize("policy,expected", [("modern", ["sound"]),
                                             ("legacy", ["sound", "short", "sha1"])])
def test_a_lax_host_lets_in_no_more_than_the_policy_lists(rig, site, policy, expected):
    def issue(name: str, *flags: str) -> None:
        subprocess.run(["openssl", "req", "-x509", "-nodes", "-subj", f"/CN={name}",
                        "-keyout", name, "-out", f"{name}.pem", *flags],
                       cwd=rig.dir, check=True, capture_output=True)

    def takes(name: str) -> bool:
        context = context_for(ssl.PROTOCOL_TLS_CLIENT, "1.3")
        context.set_ciphers("DEFAULT:@SECLEVEL=0")
        context.load_verify_locations(site.authority.file)
        context.load_cert_chain(rig.dir / f"{name}.pem", rig.dir / name)
        try:
            return Peer(rig.connect(), context).shake_hands().ask("count") == "1"
        except ConnectionError:
            return False

    issue("root", "-md5")
    tills = {"sound": [], "short": ["-newkey", "rsa:1024"], "sha1": ["-sha1"], "md5": ["-md5"]}
    for name, flags in tills.items():
        issue(name, "-CA", "root.pem", "-CAkey", "root", *flags)
    site.start_testbed(server_authorities=rig.dir / "root.pem", server_policy=policy,
                       openssl_conf=site.lax_host())
    assert list(filter(takes, tills)) == expected


def test_a_standby_refuses_only_the_chains_that_a_new_list_puts_in_doubt(rig, site):
    own, trusted = site.authority, rig.dir / "trusted.pem"
    regional = Authority(rig.dir, "regional", own)  # The file lacks it.
    issuing = Authority(rig.dir, "issuing", regional)
    lowest = Authority(rig.dir, "lowest", issuing)
    trusted.write_bytes(b"".join(each.file.read_bytes() for each in (own, lowest, issuing)))
    active = site.start_testbed(server_authorities=trusted)
    standby = site.start_testbed(until="standing by", standby=1, server_authorities=trusted)
    with trusted.open("ab") as more:
        more.write(own.revoke(regional.file))
    active.kill()
    standby.wait_for("serving")
    served = [is_served(site, each.issue("till")) for each in (own, issuing, lowest)]
    assert served == [True, False, False]
    assert "may name /CN=regional, which issued /CN=issuing" in standby.output()
