"""AD7. A hundred terminals, each with its own address, wait for a reply while the gateway is
killed for a second. It is done ten times.

On its reply each pays at once. If that has no answer within its patience, 0.05 to 0.5 s, it
hangs up, dials again and sends a reversal. LOSS percent (15) of the gateway's packets are lost,
and none of the terminals', so on plain TCP each payment arrives before its reversal. No reversal
may be booked first (server.md, rule 3). CONTROL=1 leaves the kills out.
"""
import os
import threading
import time
from kit import CONTROL, addresses, build, dial, greet, line, rig, run, said, wait
import random

APP = r"""
#include <holdfast/server.hpp>
#include <cstdio>
int main(int, char** argv) {
  holdfast::Handler handler;
  handler.on_input = [](holdfast::Connection& peer, std::string_view input) {
    const std::size_t size = input.find('\n') + 1;
    if (size > 0) peer.append_record(input.substr(0, size)), peer.send("ok\n");
    return size;
  };
  handler.on_records = [](auto records) {
    for (const auto& each : records) dprintf(1, "BOOKED %.*s", int(each.bytes.size()), each.bytes.data());
    return records.size();
  };
  return holdfast::serve({.listen = holdfast::Address::parse(argv[1]), .directory = argv[2]}, handler);
}
"""
LOSS = int(os.environ.get("LOSS", 15))


def case(host):
    def terminal(index, name):
        sock = socks[index]
        sock.sendall(b"hello\n")
        if line(sock, 30) != "ok":
            return
        sock.sendall(b"pay %s\n" % name)
        if line(sock, random.uniform(0.05, 0.5)) == "<nothing>":
            sock.close()
            socks[index] = sock = dial(sources[index])
            sock.sendall(b"reverse %s\n" % name)
            reversals.append(name.decode())
            line(sock, 30)

    app, reversals = build(host, APP), []
    host.start_daemon()
    host.start("app", app, rig.LISTEN, host.store)
    host.listening()
    sources = addresses(100)
    socks = greet([dial(each) for each in sources])
    rig.lose(f"tcp sport 7000 numgen random mod 100 < {LOSS}" if LOSS else "")
    for round in range(10):
        CONTROL or host.kill("app")
        threads = [
            threading.Thread(target=terminal, args=(index, b"%d-%d" % (round, index)))
            for index in range(len(socks))
        ]
        [each.start() for each in threads]
        time.sleep(1)
        CONTROL or host.start("app", app, rig.LISTEN, host.store)
        [each.join() for each in threads]
        time.sleep(1)
    rig.lose()
    wait(
        lambda: {f"{word} {each}" for each in reversals for word in ("pay", "reverse")}
        <= set(said(host, "BOOKED")),
        20,
    )
    booked = said(host, "BOOKED")
    wrong = sum(
        f"pay {each}" in booked and f"reverse {each}" in booked[: booked.index(f"pay {each}")]
        for each in reversals
    )
    return (
        not wrong,
        f"{wrong} of {len(reversals)} reversals were booked before their payments, at {LOSS}% loss towards the terminals; {sum(f'pay {each}' not in booked for each in reversals)} of those payments never came",
    )


run(case)
