"""With fewer workers than stores, sessions that seem to fit into one process are never resumed.

The manual says that a process holds its limit on open files less 64 sessions, and that a store
whose sessions do not fit beside the others' gets a process of its own. The reference gateway
serves that number of terminals, less 20, with 16 workers. It is stopped, and started with one.
Every terminal then asks once more, and waits for 40 s. With CONTROL=1 it is started with two
workers. The script needs a limit on open files of 1,024 to 30,000, and changes none.
"""
import resource
import signal
import time
import kit
import rig


def case(host):
    count = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 64 - 20
    if not 900 < count < 30_000:
        raise rig.Unstaged("run it under a limit on open files of 1,024 to 30,000")
    host.configure("max_sessions = 65536\ninput_copy_mib = 64", "hold_seconds = 25")
    host.start_daemon()
    host.start_gateway(16)
    rig.until(lambda: "serving with 16" in host.log("app"), "the gateway", 60)
    terminals = [
        each for size in [1000] * (count // 1000) + [count % 1000 or 1] for each in rig.warm(size)
    ]
    host.procs["app"].send_signal(signal.SIGTERM)
    host.procs.pop("app").wait(30)
    host.start_gateway(2 if kit.CONTROL else 1)
    time.sleep(3)
    fates = rig.exchange(terminals, 40)
    return set(fates) == {"exact"}, (
        f"of {len(terminals)} terminals: {rig.tally(fates)}; "
        f"stores that got a process of their own: {host.log('app').count('has left worker')}"
    )


kit.run(case)
