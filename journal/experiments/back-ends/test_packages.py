"""The installed front under its unit, with Debian's servers and clients. It needs a guest."""
import json
import shutil
import subprocess
from pathlib import Path

import pytest
from harness.network import HOST, Namespace
from harness.process import wait_until

SHIPPED = Path("/usr/share/holdfast")
FRONTS = "holdfast-front@a", "holdfast-front@b"
FAULTS = [("kill", "--signal=KILL", FRONTS[0]), ("restart", FRONTS[1]), ("restart", FRONTS[0])]
# It has the one address that a front's example dials.
ISSUER = "socat", "TCP-LISTEN:9000,reuseaddr", "EXEC:sed -u s/debit/debited/"


def run(*argv):
    done = subprocess.run(argv, capture_output=True, text=True, timeout=240)
    assert done.returncode == 0, f"{argv}: {done.stdout}{done.stderr[-2000:]}"
    return done.stdout


@pytest.fixture(scope="module")
def outside():
    outside = Namespace()
    run("ip", "link", "add", "eth0", "up", "type", "veth", "peer", "eth0", "netns", outside.path)
    run("ip", "addr", "add", f"{HOST}/15", "dev", "eth0")
    outside.ip("link set eth0 up", "addr add 198.18.0.9/15 dev eth0")
    yield outside
    outside.close()


@pytest.fixture
def start_front(request):
    def start(name, port, text, service=""):
        with open("/etc/holdfast/holdfast.toml", "a") as file:
            file.write(f'[[service]]\nname = "{name}"\nport = {port}\nuser = "gateway"\n{service}')
        run("holdfast", "reload")
        Path("/etc/holdfast/front.toml").write_text(text.replace(":7000", f":{port}"))
        for unit in FRONTS:
            run("systemctl", "start", unit)
        wait_until(lambda: run("ss", "-Hltn", f"sport = {port}"), "the front", 60)

    yield start
    print(run("journalctl", "--no-pager", "-o", "cat", "-n", "60", "--unit=holdfast-front@*"))
    run("systemctl", "stop", *FRONTS)
    shutil.rmtree("/var/lib/holdfast-front")


@pytest.fixture
def spawn(outside):
    started = []

    def start(*argv):
        started.append(subprocess.Popen(["nsenter", f"--net={outside.path}", *argv], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1))
        return started[-1]

    yield start
    for each in started:
        each.kill()
        each.communicate()


def ask(client, line):
    print(line, file=client.stdin)
    return client.stdout.readline().strip()


def peers(port):
    listed = run("ss", "-Htn", "state", "established", f"sport = {port}")
    return {line.split()[-1] for line in listed.splitlines()}


def test_redis_under_debians_unit_with_two_parts(start_front, spawn):
    Path("/etc/passwd").open("a").write("redis:*:701:701::/:/usr/sbin/nologin\n")
    Path("/etc/group").open("a").write("redis:*:701:\n")
    run("install", "-d", "-o", "redis", "/etc/redis", "/var/lib/redis")
    Path("/etc/redis/redis.conf").write_text(
        "bind 127.0.0.1\nrequirepass secret\ndir /var/lib/redis\nappendonly yes\n"
        "pidfile /run/redis/redis-server.pid\n")
    run("systemctl", "start", "redis-server")
    start_front("redis", 7001, """
        listen = "0.0.0.0:7000"
        protocol = "redis"
        parts = 2
        store.directory = "/var/lib/holdfast-front"
        backend = { tcp = "127.0.0.1:6379", pidfile = "/run/redis/redis-server.pid" }""")
    client = spawn("redis-cli", "-h", HOST, "-p", "7001")
    assert (ask(client, "AUTH secret"), ask(client, "INCR n")) == ("OK", "1")
    before = peers(7001)
    for count, fault in enumerate([*FAULTS, ("restart", "redis-server")], 2):
        run("systemctl", *fault)
        assert ask(client, "INCR n") == str(count)

    def log():
        return run("journalctl", "--no-pager", "--unit=holdfast-front@*")

    run("systemctl", "kill", "--kill-whom=main", "--signal=USR1", *FRONTS)
    wait_until(lambda: log().count("no request is in flight") >= 2, "the hold", 60)
    run("systemctl", "restart", "redis-server")
    run("systemctl", "kill", "--kill-whom=main", "--signal=USR2", *FRONTS)
    assert ask(client, "INCR n") == "6"
    assert peers(7001) == before
    assert json.loads(run("holdfast", "store", "undelivered", "/var/lib/holdfast-front", "--json")
                      or "[]") == []
    # Debian's unit lets only its own group read that file.
    assert "cannot read /run/redis/redis-server.pid" in log()


def test_nginx_with_a_volatile_store(start_front, spawn):
    Path("/etc/nginx.conf").write_text("""
        daemon off; pid /run/nginx.pid; error_log stderr; events {}
        http { access_log off; client_body_temp_path /tmp/a; proxy_temp_path /tmp/b;
               fastcgi_temp_path /tmp/c; uwsgi_temp_path /tmp/d; scgi_temp_path /tmp/e;
               server { listen 127.0.0.1:8000; return 200 $http_idempotency_key; } }""")
    run("systemd-run", "--unit=web", "-pRestart=always", "nginx", "-c", "/etc/nginx.conf")
    start_front("web", 7002, (SHIPPED / "front/http.toml").read_text().replace(
        '"/var/lib/holdfast-front"', '"/run/holdfast-front/store"\nvolatile = true'))
    client = spawn("socat", "-", f"TCP:{HOST}:7002")
    stem = ask(client, "line").removesuffix("-1")
    for count, fault in enumerate([*FAULTS, ("kill", "--signal=KILL", "web")], 2):
        run("systemctl", *fault)
        assert ask(client, "line") == f"{stem}-{count}"
    run("systemctl", "stop", *FRONTS)
    run("systemctl", "start", FRONTS[0])
    assert ask(client, "line") == f"{stem}-6"


def test_the_shipped_switch_with_two_parts_on_one_link(start_front, spawn):
    spawn(*ISSUER)
    start_front("switch", 7003, "parts = 2\n" + (SHIPPED / "front/front.toml").read_text(),
                'upstreams = ["198.18.0.9:9000"]\n')
    for part in "01":
        run("systemd-run", f"--unit=worker-{part}", "--uid=gateway", "-pRestart=always", "python3",
            SHIPPED / "front/switch.py", f"/run/holdfast-front/steps.{part}")
    client = spawn("socat", "-", f"TCP:{HOST}:7003")
    tries = iter(range(1000))
    wait_until(lambda: ask(client, f"pay {next(tries)}").startswith("approved"), timeout=120)
    for count, fault in enumerate([*FAULTS, ("kill", "--signal=KILL", "worker-0", "worker-1")]):
        run("systemctl", *fault)
        for each in "abcd":
            assert ask(client, f"pay {each}{count}") == f"approved {each}{count}"
