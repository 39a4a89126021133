"""V8. A backup is made under 0.4.0 with one worker. The gateway goes to four workers, is
upgraded, and answers 40 payments while the back end is down.

The backup is put back, refused and accepted. For each record that the copy lacks, the back end
must get one that is damaged (server.md). With CONTROL=1 the backup is made once there are four
workers. It needs build/release-0.4.0.
"""
import os
import time
from kit import CONTROL, PRELUDE, flag, greet, refusal, rig, run, said, stop, wait

APP = (
    PRELUDE
    + r"""
class App(Handler):
    def on_message(self, peer, frame):
        peer.append_record(frame.body)
        peer.send(b"ok\n")
    def on_records(self, records):
        if flag("down"): return 0
        for each in records: say("RECORD", each.store_id, each.number)
        return len(records)
sys.exit(serve(options(), App(), int(flags[0])))
"""
)


def case(host):
    def serve(workers, **how):
        host.start_python(APP, str(workers), **how)
        rig.until(
            lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") >= workers,
            "the workers",
        )
        time.sleep(1)

    if not os.path.isdir(old := f"{host.bin}/../release-0.4.0/build/bin"):
        raise rig.Unstaged("0.4.0 is not built")
    host.start_daemon()
    for workers in (1, 4):
        serve(workers, bin_dir=old)
        stop(host)
        if workers == (4 if CONTROL else 1):
            rig.sh(f"cp -a {host.store} {host.store}.old")
    flag(host, "down")
    serve(4)
    socks = greet([rig.connect() for _ in range(40)])
    stop(host)
    host.restore(host.store)
    flag(host, "down", False)
    refusal.refuse_then_accept(host, lambda: host.start_python(APP, "4"))
    serve(4)
    wait(lambda: len(set(said(host, "RECORD"))) >= 40, 10)
    count, fates = len(set(said(host, "RECORD"))), rig.send_to(socks, b"hello\n", 5)[1]
    return (
        count >= 40,
        f"of 40 answered payments that the restore lost, {count} were reported; their terminals: {rig.tally(fates)}",
    )


run(case)
