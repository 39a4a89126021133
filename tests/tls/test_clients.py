"""The clients of OpenSSL, GnuTLS and Java, with certificates and key updates."""
import subprocess
from pathlib import Path

import pytest
from harness import HOST, PORT, wait_until
from harness.network import endpoint
from wire import HANDSHAKE, Tap, check_nonces


def openssl(site, version, certificate, key):
    return ["openssl", "s_client", "-quiet", "-no_ign_eof", "-connect", endpoint(HOST),
            f"-tls{version.replace('.', '_')}", "-CAfile", site.authority.file,
            "-verify_return_error", "-cert", certificate, "-key", key, "-keylogfile", site.key_log]


def gnutls(site, version, certificate, key):
    return ["stdbuf", "-oL", "gnutls-cli", "--inline-commands", f"--port={PORT}", HOST,
            f"--priority=NORMAL:-VERS-ALL:+VERS-TLS{version}", "--x509cafile", site.authority.file,
            "--x509certfile", certificate, "--x509keyfile", key]


def java(site, version, certificate, key):
    bundle = site.rig.dir / "identity.p12"
    subprocess.run(["openssl", "pkcs12", "-export", "-in", certificate, "-inkey", key, "-out",
                    bundle, "-passout", "pass:test"], check=True)
    return ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData",
            Path(__file__).with_name("Client.java"), HOST, PORT, version, site.authority.file,
            bundle]


# What makes each ask for a key update, and what it then prints.
KEY_UPDATES = {openssl: ("K", "KEYUPDATE"), gnutls: ("^rekey^", "Rekey was completed"),
               java: ("update", "updated")}


class Client:
    def __init__(self, site, kind, version, *options):
        self._kind, self._count = kind, 0
        command = kind(site, version, *site.authority.issue("till.example"))
        command = [command[0], *options, *command[1:]] if kind is java else [*command, *options]
        self.process = site.rig.spawn(*command, namespace=site.rig.net.terminal, bufsize=0,
                                      stdin=subprocess.PIPE,
                                      env={"SSLKEYLOGFILE": str(site.key_log)})

    def say(self, line):
        self.process.popen.stdin.write(line.encode() + b"\n")

    def request(self):
        self._count += 1
        self.say("count")

    def wait_for_replies(self):
        def numbers():
            return [int(line) for line in self.process.output().split("\n") if line.isdigit()]

        wait_until(lambda: len(numbers()) >= self._count, "the replies", 50)
        assert numbers() == list(range(1, self._count + 1))

    def exchange(self):
        self.request()
        self.wait_for_replies()

    def update_keys(self):
        command, confirmation = KEY_UPDATES[self._kind]
        before = self.process.output().count(confirmation)
        self.say(command)
        wait_until(lambda: self.process.output().count(confirmation) > before, "the key update")


@pytest.mark.parametrize("kind", [openssl, gnutls, java])
def test_through_kills_an_upgrade_and_a_standby(rig, site, kind, version):
    def start(**settings):
        return site.start_testbed(server_authorities=site.authority.file, **settings)

    def update_keys():
        if version == "1.3":
            client.update_keys()

    tap, server = Tap(rig), start()
    client = Client(site, kind, version)
    client.exchange()

    update_keys()  # Its answer is still owed at the crash.
    server.kill()
    server = start()
    client.exchange()

    server.kill()
    update_keys()
    client.request()
    server = start()
    client.wait_for_replies()

    for ending in ("terminate", "kill"):
        successor = start(standby=1, until="standing by")
        update_keys()
        client.exchange()
        getattr(server, ending)()
        client.exchange()
        server = successor

    client.say("close")
    assert client.process.wait() == 0
    if kind is not java:  # It keeps no log of its secrets.
        kinds = check_nonces(tap.stream_to(*tap.ports())[0], site.key_log)
        assert kinds.count(HANDSHAKE) == (4 if version == "1.3" else 0)


def only(version, cipher):
    return f"--priority=NORMAL:-VERS-ALL:+VERS-TLS{version}:-CIPHER-ALL:+{cipher}"


JAVA_SUITE = "-Djdk.tls.client.cipherSuites=TLS_"
# Each row has other suites, padding or short records.
UNUSUAL = {
    openssl: [("1.3", "-ciphersuites", "TLS_AES_256_GCM_SHA384", "-record_padding", "4096"),
              ("1.3", "-ciphersuites", "TLS_CHACHA20_POLY1305_SHA256", "-maxfraglen", "512"),
              ("1.3", "-groups", "X448:P-384"),  # It needs a HelloRetryRequest.
              ("1.2", "-cipher", "ECDHE-ECDSA-AES256-SHA384", "-maxfraglen", "512")],
    gnutls: [("1.3", only("1.3", "CHACHA20-POLY1305"), "--recordsize=512"),
             ("1.2", only("1.2", "CHACHA20-POLY1305")),
             ("1.2", only("1.2", "AES-128-CBC"), "--ranges")],
    java: [("1.3", JAVA_SUITE + "AES_256_GCM_SHA384"),
           ("1.2", JAVA_SUITE + "ECDHE_ECDSA_WITH_AES_128_CBC_SHA256")],
}


@pytest.mark.parametrize("kind", UNUSUAL)
def test_unusual_records_survive_a_crash_and_each_clients_last_alerts_are_taken(site, kind):
    server = site.start_testbed(server_policy="legacy")
    clients = [Client(site, kind, *each) for each in UNUSUAL[kind]]
    for client, (version, *_) in zip(clients, UNUSUAL[kind], strict=True):
        client.exchange()
        if version == "1.3":
            client.update_keys()
    server.kill()
    site.start_testbed()
    for client in clients:
        client.say("fill 2000")
        client.process.wait_for("x" * 2000 + "\n")
        client.exchange()
        client.say("hang up") if kind is java else client.process.popen.stdin.close()
    wait_until(lambda: len(site.records()) == len(clients), "the ends")
    # Java's socket is gone by the time that the testbed says goodbye.
    reset = {"closed: the peer reset the session"} if kind is java else set()
    assert set(site.records()) <= {"closed: the session was closed in order", *reset}


def test_the_log_says_what_a_very_old_terminal_needs(site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    for limit, advice in (("%NO_EXTENSIONS", "may need the policy `cbc` or `legacy`"),
                          ("-SIGN-ALL:+SIGN-RSA-SHA1", "SHA-1 needs the policy `legacy`")):
        server = site.start_testbed()
        client = Client(site, gnutls, "1.2", f"--priority=NORMAL:-VERS-TLS1.3:{limit}")
        server.wait_for(advice)
        assert client.process.wait() != 0
        server.kill()
