"""BE5. A program makes its Tls as root from files that only root can read, and serves as another
user, with supervised workers.

The same authorities are installed again, byte for byte, and later a worker crashes. New
terminals must still be served. With CONTROL=1 the file is left alone.
"""
import os
import re
import time
import signal
from kit import CONTROL, PRELUDE, Site, ask, until
from rig import run, sh

APP = (
    PRELUDE
    + r"""
chosen = options(store_key=site + "/store.key", tls=Tls.server(site + "/gw.pem", site + "/gw.key", authorities=site + "/trusted.pem"))
os.setgid(65534), os.setuid(65534)
class App(Handler):
    def on_message(self, connection, frame):
        connection.send(b"%d\n" % os.getpid())
sys.exit(serve(chosen, App(), 1))
"""
)


def case(host):
    site = Site(host)
    sh(
        f'sed -i \'s/"root"/"nobody"/\' {host.tmp}/holdfast.toml; chmod 777 {host.tmp}; install -d -o nobody {host.store}'
    )
    host.cli("reload"), site.issue("till")
    install = lambda: sh(f"install -m 600 {site.dir}/ca.pem {site.dir}/trusted.pem")  # noqa: E731

    def worker():
        try:
            return int(ask(site.terminal("1.3", "till"), "who", 5))
        except (OSError, ValueError):
            return 0

    install()
    host.start_python(APP, site.dir)
    first = until(worker, "the program", 10)
    if not CONTROL:
        install()
    os.kill(first, signal.SIGKILL)
    time.sleep(3)
    served = sum(bool(worker()) for _ in range(10))
    return (
        served == 10,
        f"{'held' if served == 10 else 'BROKEN'}: {served} of 10 new terminals were served; {re.findall('TLS: .*', host.log('app'))[:1]}",
    )


run(case)
