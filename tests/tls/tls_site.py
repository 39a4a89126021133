"""A rig for sessions inside TLS."""
import os
import ssl

from certificates import Authority
from harness import HOST, TERMINAL, wait_until
from harness.network import endpoint
from harness.rig import program
from harness.terminal import Terminal
from peers import Peer, context_for


class Site:
    """A rig with a daemon, a store key and a certificate for the host."""

    UPSTREAM = endpoint(TERMINAL, 9000)

    def __init__(self, rig):
        self.rig = rig
        self.authority = Authority(rig.dir)
        self.identity = self.authority.issue(HOST)
        self.store_key = rig.dir / "store.key"
        self.store_key.write_bytes(os.urandom(32))
        self.key_log = rig.dir / "secrets.log"
        rig.start_daemon(service=f'upstreams = ["{self.UPSTREAM}"]')

    def flags(self):
        certificate, key = self.identity
        return "--store-key", str(self.store_key), "--tls-cert", certificate, "--tls-key", key

    def start_gateway(self, *extra, **options):
        return self.rig.start_gateway(*self.flags(), *extra, **{"workers": 1, **options})

    def start_testbed(self, *upstream, until="serving", **settings):
        """with_tls.cpp lists the settings."""
        certificate, key = self.identity
        settings = {"store_key": self.store_key, "server_certificate": certificate,
                    "server_private_key": key, **settings}
        process = self.rig.spawn(
            program("holdfast-testbed-tls"), endpoint(HOST), self.rig.dir / "store", *upstream,
            env={name.upper(): str(value) for name, value in settings.items()})
        wait_until(lambda: until in process.output(), "the testbed")
        return process

    def lax_host(self):
        """An openssl.cnf that allows all it can."""
        path = self.rig.dir / "openssl.cnf"
        path.write_text("openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
                        "CipherString = DEFAULT:@SECLEVEL=0\n"
                        "Options = UnsafeLegacyRenegotiation\n")
        return path

    def records(self):
        """The testbed's. It makes one for each call of on_close."""
        path = self.rig.dir / "store.records"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return list(dict(line.split(" ", 1) for line in lines).values())

    def peer(self, version="1.3", identity=None, ciphers=None, **options):
        """It has connected, and sent nothing yet."""
        context = context_for(ssl.PROTOCOL_TLS_CLIENT, version)
        context.load_verify_locations(self.authority.file)
        context.keylog_filename = self.key_log
        if identity:
            context.load_cert_chain(*identity)
        if ciphers:
            context.set_ciphers(ciphers)
        return Peer(self.rig.connect(**options), context)

    def terminal(self, *arguments, **options):
        """Its session has been stored."""
        terminal = Terminal(self.peer(*arguments, **options).shake_hands())
        terminal.exchange()
        return terminal
