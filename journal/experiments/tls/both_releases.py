"""Live sessions pass between 6fc8108 with s2n-tls, whose build folder OLD names, and this tree.
Run it beside the files of tests/tls."""
import os

import pytest
from harness import HOST

SUITES = ["ECDHE-RSA-" + each for each in (
    "AES128-GCM-SHA256", "AES256-GCM-SHA384", "CHACHA20-POLY1305",
    "AES128-SHA256", "AES256-SHA384")]


@pytest.mark.parametrize("order", ["old new new", "old new old new", "new old new"])
def test_sessions_go_on(rig, site, order):
    site.identity = site.authority.issue(HOST, kind="rsa")
    terminals, till = [], site.authority.issue("till")
    for release in order.split():
        with pytest.MonkeyPatch.context() as patch:
            if release == "old":
                patch.setenv("HOLDFAST_BUILD_DIR", os.environ["OLD"])
            gateway = site.start_gateway("--tls-policy", "20240503", "--tls-client-ca",
                                         str(site.authority.file))
        assert ("libs2n" in open(f"/proc/{gateway.pid}/maps").read()) == (release == "old")
        terminals = terminals or [site.terminal("1.2" if each else "1.3", till, each)
                                  for each in [None, *SUITES] * 5]
        for each in terminals:
            each.exchange(reply=50_000)
            each.send(reply=500_000)
            each.socket.wait_acknowledged()
        gateway.kill()
        for each in terminals:
            each.send(3000)
