"""KB27. A GnuTLS client sends a ClientHello without extensions to the default policy, on a host
whose openssl.cnf allows SHA-1.

Release 0.4.0 served it, so this one must. With CONTROL=1 the policy is `legacy`.
"""
import subprocess

from case import CONTROL, comes_true, run
from tls_site import Site
from harness import HOST, PORT


def case(rig):
    site = Site(rig)
    site.identity = site.authority.issue(HOST, kind="rsa")
    site.start_testbed(openssl_conf=site.lax_host(), **({"server_policy": "legacy"} if CONTROL else {}))
    client = rig.spawn("stdbuf", "-oL", "gnutls-cli", f"--port={PORT}", HOST, "--x509cafile",
                       site.authority.file, "--priority=NORMAL:-VERS-ALL:+VERS-TLS1.2:%NO_EXTENSIONS",
                       namespace=rig.net.terminal, stdin=subprocess.PIPE, bufsize=0)
    client.popen.stdin.write(b"count\n")

    def is_answered():
        return "1" in client.output().splitlines()

    comes_true(lambda: is_answered() or not client.running(), 20)
    assert "Connecting to" in client.output(), "the client did not start"
    return is_answered(), f"the client's last line is: {client.output().splitlines()[-1]}"


run(case)
