"""While long replies keep a handler busy, a session with over 16 KiB of input is not read at
all.

Forty terminals of the reference gateway ask for a long reply, and read it for 15 s. Meanwhile
one terminal sends a request of 40 kB, and another sends small ones, which shows that the gateway
and the machine are not simply stalled. There is no fault. With CONTROL=1 the larger request has
10 kB.
"""
import select
import time
import kit
import rig


def case(host):
    host.start_daemon()
    host.start_gateway(1)
    host.listening()
    small, large, *loaders = rig.warm(42)
    read, end = [0], time.monotonic() + 15

    def download():
        poller, room, socks = (
            select.poll(),
            bytearray(1 << 20),
            {each.sock.fileno(): each.sock for each in loaders},
        )
        for each in loaders:
            each.ask(reply_size=1 << 30)
            poller.register(each.sock, select.POLLIN)
        while time.monotonic() < end:
            for fd, _ in poller.poll(100):
                read[0] += socks[fd].recv_into(room)
        for each in loaders:
            kit.reset(each.sock)

    def ask_small():
        while (asked := time.monotonic()) < end and rig.exchange([small], 20) == ["exact"]:
            small_waits.append(time.monotonic() - asked)
            time.sleep(0.1)

    small_waits, threads = [], [kit.spawn(download), kit.spawn(ask_small)]
    time.sleep(3)
    asked = time.monotonic()
    large.ask(10_000 if kit.CONTROL else 40_000)
    fate, waited = large.hear(asked + 40), time.monotonic() - asked
    for thread in threads:
        thread.join()
    return fate == "exact" and waited < max(3, 5 * max(small_waits)), (
        f"the larger request waited {waited:.1f} s ({fate}), and the downloads ended after {end - asked:.1f} s; "
        f"{len(small_waits)} small ones waited {max(small_waits):.2f} s at most; {read[0] >> 20} MiB were downloaded"
    )


kit.run(case)
