"""The option accept_loss comes in with an upgrade by standby, and is left in for a later one.
Then a backup is put back by mistake.

Every start has had the option for over 15 minutes, so that start must be refused. CONTROL=1
upgrades by a stop and a start. The later processes are shown a clock that is 16 minutes ahead.
REAL=1 waits for those minutes instead.
"""
import os
import time
from kit import CONTROL, Peer, run, sh, soon

LATER = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 960;
  return result;
}
"""


def case(host):
    host.boot()
    store = host.options["dir"]
    gateway = host.start()
    peer = Peer(host)
    peer.pay()
    host.kill(gateway)
    sh("cp", "-a", store, host.tmp / "backup")
    gateway = host.start()
    peer.pay()

    def upgrade(old, under):
        if CONTROL:
            old.terminate()
            new = host.start(under, accept=1, standby=1)
        else:
            new = host.start(under, accept=1, standby=1)
            new.wait_for("standing by")
            old.terminate()
        peer.pay()
        return new

    gateway = upgrade(gateway, later := [])
    if os.environ.get("REAL"):
        time.sleep(960)
    else:
        (host.tmp / "later.c").write_text(LATER)
        sh("gcc", "-shared", "-fPIC", host.tmp / "later.c", "-o", host.tmp / "later.so")
        later = ["env", f"LD_PRELOAD={host.tmp}/later.so"]
    host.kill(upgrade(gateway, later))
    warned = any("Take it out" in each.output() for each in host.rig.processes)
    store.rename(host.tmp / "real")
    (host.tmp / "backup").rename(store)
    gateway = host.start(later, accept=1, standby=1)
    assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    return not gateway.running(), (
        f"after 16 minutes of the option, the old copy was {'accepted' if gateway.running() else 'refused'}; "
        f"{'a' if warned else 'no'} start had warned of it; resets: {host.rig.status()['resets']}"
    )


run(case)
