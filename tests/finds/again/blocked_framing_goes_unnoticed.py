"""KB17. The framing function of a C++ program on steps blocks for good, once, as on a lock. A
standby is ready.

A loop that hangs for 1.5 s is replaced by a standby (server.md), so ten other terminals must be
answered within 20 s. With CONTROL=1 the process is frozen instead.
"""
import signal
import time
from kit import CONTROL, addresses, build, dial, flag, greet, lines, rig, run

APP = r"""
#include <holdfast/steps.hpp>
#include <unistd.h>
int main(int, char** argv) {
  const std::string trap = std::string(argv[2]) + "/../trap";
  const auto measure = [trap](std::string_view input) -> std::size_t {
    if (input.starts_with("odd") && unlink(trap.c_str()) == 0) for (;;) pause();
    return input.find('\n') + 1;
  };
  holdfast::ServerOptions options{.listen = holdfast::Address::parse(argv[1]), .directory = argv[2]};
  options.framing = holdfast::Framing::function(measure);
  options.if_taken = holdfast::IfTaken::stand_by;
  holdfast::Steps steps(options);
  while (holdfast::Step step = steps.next()) step.kind() == holdfast::Step::Kind::message ? step.reply("ok\n") : step.commit();
}
"""


def case(host):
    app = build(host, APP)
    host.start_daemon()
    host.start("app", app, rig.LISTEN, host.store)
    host.listening()
    host.start("standby", app, rig.LISTEN, host.store)
    rig.until(lambda: "standing by" in host.log("standby"), "the standby")
    odd, *others = greet([dial(each) for each in addresses(11)])
    host.signal("app", signal.SIGSTOP) if CONTROL else flag(host, "trap")
    odd.sendall(b"odd\n")
    time.sleep(0.5)
    began = time.monotonic()
    for each in others:
        each.sendall(b"pay\n")
    got = lines(others, 20)
    return (
        set(got) == {"ok"},
        f"the other terminals, after {time.monotonic() - began:.1f} s: {rig.tally(got)}",
    )


run(case)
