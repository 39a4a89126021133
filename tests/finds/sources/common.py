"""What these cases share: the TLS cases' kit, a real Prometheus with the shipped rules, and an
upstream with a chosen certificate.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../tls"))
import json
import select
import socket
import struct
import subprocess
import time
from kit import PRELUDE, Site, UPSTREAM, x509
from rig import ADDRESS, Host, Terminal, Unstaged, exchange, sh, until


def verdict(held: bool, text: str) -> tuple[bool, str]:
    return held, f"{'held' if held else 'BROKEN'}: {text}"


class Prometheus:
    """It runs in the gateway's namespace, and scrapes and evaluates once a second."""

    def __init__(self, host: Host) -> None:
        with open(f"{host.tmp}/prometheus.yml", "w") as f:
            json.dump(
                {
                    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                    "rule_files": [os.path.abspath("packaging/alerts.yml")],
                    "scrape_configs": [
                        {
                            "job_name": "holdfast",
                            "static_configs": [{"targets": ["127.0.0.1:9747"]}],
                        }
                    ],
                },
                f,
            )
        host.start(
            "prometheus",
            "prometheus",
            f"--config.file={host.tmp}/prometheus.yml",
            f"--storage.tsdb.path={host.tmp}/memory/tsdb",
            "--web.listen-address=127.0.0.1:9090",
        )
        until(lambda: self.value("sum_over_time(up[1m])") >= 3, "three scrapes", 60)

    def query(self, text: str) -> list[dict]:
        done = subprocess.run(
            [
                "nsenter",
                "--net=/run/netns/gw",
                "promtool",
                "query",
                "instant",
                "-o",
                "json",
                "http://127.0.0.1:9090",
                text,
            ],
            capture_output=True,
            text=True,
            timeout=30,
        )
        return json.loads(done.stdout) if done.returncode == 0 else []

    def value(self, text: str) -> float:
        return sum(float(each["value"][1]) for each in self.query(text))

    def fired(self) -> list[str]:
        """Every alert that has fired so far."""
        if not self.value("up"):
            raise Unstaged("Prometheus does not hear the daemon")
        return sorted(
            {
                each["metric"]["alertname"]
                for each in self.query('max_over_time(ALERTS{alertstate="firing"}[1h])')
            }
        )


def certificate(site: Site, name: str, common: str, *dns: str) -> None:
    site.issue(
        name,
        dns=dns[0] if dns else "",
        subject=x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common)]),
    )


DIALLER = (
    PRELUDE
    + """
up = "198.18.0.2:9000"
for step in Steps(options(upstreams=[up], upstream_tls={up: Tls.client(authorities=site + "/ca.pem", server_name=flags[0])})):
    step.commit()
"""
)


def takes_upstream(site: Site, identity: str, server_name: str, **how: str) -> bool:
    """Whether a gateway with that server_name completes a handshake with an upstream that has that certificate."""
    with socket.create_server(UPSTREAM) as listener:
        listener.settimeout(0.2)
        site.host.start_python(DIALLER, site.dir, server_name, **how)
        try:
            until(
                lambda: select.select([listener], [], [], 0)[0]
                or site.host.procs["app"].poll() is not None,
                "a dial",
            )
            if site.host.procs["app"].poll() is not None:
                if "TLS:" not in site.host.log("app").splitlines()[-1]:
                    raise Unstaged("the gateway did not start")
                return False  # The options were refused.
            sock = listener.accept()[0]
            sock.settimeout(10)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            site.context("1.3", identity, serves=True).wrap_socket(sock, server_side=True).close()
            return True
        except OSError:
            return False
        finally:
            time.sleep(0.05)
            site.host.kill("app")


def neighbour() -> Terminal:
    """A terminal with an address of its own on the gateway's link."""
    sh("ip addr add 198.18.0.3/32 dev wire")
    terminal = Terminal.__new__(Terminal)
    terminal.sock, terminal.number, terminal.crc, terminal.due = (
        socket.create_connection(ADDRESS, 30, ("198.18.0.3", 0)),
        0,
        0,
        [],
    )
    if exchange([terminal], 20) != ["exact"]:
        raise Unstaged("the neighbour was not served")
    return terminal


def switch_off_neighbour() -> None:
    """The gateway's host also forgets its link address, as it does some time after a terminal has gone."""
    sh("ip addr del 198.18.0.3/32 dev wire; ip -n gw neigh flush to 198.18.0.3")
