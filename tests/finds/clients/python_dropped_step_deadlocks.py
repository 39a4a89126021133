"""A Python step that is dropped without a commit must be rolled back and come again, and must
not stop the server.

The program hands its steps to a thread pool, and frames its messages with a function. One
request in 50 fails at its first delivery, as on a database's hiccup. The handler logs the
exception and drops the step. Every request must be answered. With CONTROL=1 the framing is a
delimiter.
"""
import time
import kit

APP = r"""
import concurrent.futures, faulthandler, signal, sys
from holdfast import Framing, ServerOptions, StepKind, Steps
faulthandler.register(signal.SIGUSR1)
def look_up(step):
    if step.sequence % 50 == 0 and step.deliveries == 1:
        raise ConnectionError("the database is away")
    return step.data
def handle(step):
    if step.kind != StepKind.MESSAGE:
        return step.commit()
    failure = None
    for attempt in range(2):
        try:
            return step.reply(look_up(step))
        except ConnectionError as error:
            failure = error
    print("the step will come again:", failure)
def size_of(data):
    head, end, _ = data.partition(b"\n")
    return len(head) + 1 if end and dict(each.split(b"=") for each in head.split()) else 0
framing = Framing.delimiter(b"\n") if sys.argv[3] == "delimiter" else Framing.function(size_of)
pool = concurrent.futures.ThreadPoolExecutor(4)
for step in Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=framing)):
    pool.submit(handle, step)
    del step
"""


def case(host):
    import select, signal  # noqa: E401

    host.start_daemon()
    host.start_python(APP, "delimiter" if kit.CONTROL else "function")
    host.listening()
    socks, answers, began = [kit.dial() for _ in range(200)], 0, time.monotonic()
    for sock in socks:
        sock.sendall(b"what=pay amount=1\n")
    while time.monotonic() < began + 25:
        if not (ready := select.select(socks, [], [], 15)[0]):
            host.signal("app", signal.SIGUSR1), time.sleep(0.3)
            for each in host.log("app").split("Thread")[1:]:
                if "framing" in each:
                    print(each.strip())
            fresh = kit.dial("198.18.0.3")
            fresh.sendall(b"what=ping\n")
            answer = kit.line(fresh, 5)
            return answer == "what=ping", (
                f"after {answers} answers all 200 terminals waited 15 s, the process "
                f"{'lives' if host.procs['app'].poll() is None else 'has ended'}, and a new one got {answer}"
            )
        for sock in ready:
            if kit.line(sock) != "what=pay amount=1":
                return False, f"a terminal was lost after {answers} answers"
            answers += 1
            sock.sendall(b"what=pay amount=1\n")
    return True, f"{answers} answers, with {host.log('app').count('come again')} steps dropped"


kit.run(case)
