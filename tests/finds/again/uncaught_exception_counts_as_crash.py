"""KB23. The README's C++ server calls a database, which is down for OUTAGE seconds (15), so
every step throws. Its unit restarts it.

A failure of every step resets nobody (steps.md), and all COUNT (10) terminals must be answered
within WAIT seconds (20) of the database's return. With CONTROL=1, main() catches the exception
and returns 1.
"""
import os
import time
from kit import CONTROL, Unit, addresses, build, dial, flag, greet, lines, rig, run

APP = r"""
#include <holdfast/steps.hpp>
#include <unistd.h>
#include <stdexcept>
void serve(char** argv) {
  holdfast::Steps steps({.listen = holdfast::Address::parse(argv[1]), .directory = argv[2], .framing = holdfast::Framing::delimiter("\n")});
  while (holdfast::Step step = steps.next()) {
    if (step.kind() != holdfast::Step::Kind::message) { step.commit(); continue; }
    if (access((std::string(argv[2]) + "/../down").c_str(), F_OK) == 0) throw std::runtime_error("the database is down");
    step.reply("ok\n");
  }
}
int main(int count, char** argv) {
  if (count == 3) serve(argv);
  else try { serve(argv); } catch (const std::exception&) { return 1; }
}
"""
OUTAGE, COUNT, WAIT = (
    int(os.environ.get(*each)) for each in (("OUTAGE", 15), ("COUNT", 10), ("WAIT", 20))
)


def case(host):
    app = build(host, APP)
    host.start_daemon()
    unit = Unit(
        host,
        lambda: host.start(
            "app", "prlimit", "--core=0", app, rig.LISTEN, host.store, *["catch"] * CONTROL
        ),
    )
    host.listening()
    socks = greet([dial(each) for each in addresses(COUNT)])
    time.sleep(3)
    flag(host, "down")
    for each in socks:
        each.sendall(b"pay\n")
    time.sleep(OUTAGE)
    flag(host, "down", False)
    began = time.monotonic()
    got = lines(socks, WAIT)
    return (
        set(got) == {"ok"},
        f"{time.monotonic() - began:.0f} s after an outage of {OUTAGE:.0f} s and {unit.deaths} deaths: {rig.tally(got)}; resets: {host.reasons()}",
    )


run(case)
