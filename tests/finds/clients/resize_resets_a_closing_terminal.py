"""A session that finishes while a reload moves the table answers its terminal's last message with a RST.

The program has ended its output. Each terminal then sends a last message and a FIN, at 300 a second,
while `holdfast reload` changes max_sessions back and forth. KIND is stream, session or handler.
CONTROL=1 reloads with no change. FAULT=table drops the table instead.
"""
import os
import socket
import sys
import threading
import time
sys.dont_write_bytecode = True
import kit
import rig

KIND, SECONDS = os.environ.get("KIND", "handler"), int(os.environ.get("DURATION", 25))
APP = r"""
import os, select, sys, time
from holdfast import *
if sys.argv[3] == "handler":
    class App(Handler):
        def on_open(self, connection):
            connection.end_output()
        def on_message(self, connection, frame):
            os.write(1, b"handled %s\n" % frame.body)
    sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n")), App()))
owner, everyone = Owner(store_id=1, port=7000), []
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
def stream_turn(stream):
    stream.pump()
    stream.end_output()
    if data := stream.input:
        stream.consume(len(data))
        time.sleep(0.002)  # The transaction.
        os.write(1, b"handled " + data)
    if stream.changed:
        stream.confirm(stream.snapshot().version)
    if stream.error and stream.error.status != Status.FINISHED:
        print("ENDED", stream.error.status.name)
    return not stream.error
def session_turn(session):
    if new := not hasattr(session, "at"):
        session.record.promise_versions()
        session.at = Position(output_ended=True)
    before = session.at
    while not session.at.input_ended and (data := session.read()) is not None:
        session.at = session.at._replace(input=session.at.input + len(data), input_ended=not data)
        if data:
            time.sleep(0.002)
            os.write(1, b"handled " + data)
    if new or session.at != before:
        session.at = session.at._replace(version=session.record.next_version())
        session.record.confirm(session.at)
        session.commit(session.at.input, session.at.input_ended)
        session.end_output()
    if session.at.input_ended and session.acknowledged()[1]:
        return session.close()
    return True
make, turn = (Stream, stream_turn) if sys.argv[3] == "stream" else (lambda session: session, session_turn)
while True:
    everyone += map(make, owner.process_events().accepted + owner.accept(listener))
    everyone = list(filter(turn, everyone))
    time.sleep(0.005)
"""


def case(host):
    host.start_daemon(), host.start_python(APP, KIND), host.listening()
    rig.sh(";".join(f"ip addr add 198.18.0.{10 + i}/24 dev wire" for i in range(12)))
    end, socks, fates = time.monotonic() + SECONDS, [], {}

    def judge(sock, name):
        if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != 7:
            return False
        fates[name] = "reset with its message unacknowledged" if rig.unacknowledged(sock) > 1 else "reset" if rig.unacknowledged(sock) else "closed in order"
        return sock.close() or True

    def terminal(index):
        mine, number = [], 0
        while time.monotonic() < end:
            sock, name = socket.create_connection(rig.ADDRESS, 20, (f"198.18.0.{10 + index}", 0)), f"{index}-{(number := number + 1)}"
            assert sock.recv(1) == b""
            time.sleep(0.02)
            sock.sendall(name.encode() + b"\n"), sock.shutdown(socket.SHUT_WR)
            mine = [each for each in mine if not judge(*each)] + [(sock, name)]
        socks.extend(mine)
    threads = [threading.Thread(target=terminal, args=(i,)) for i in range(12)]
    for each in threads:
        each.start()
    reloads = 0
    while time.monotonic() < end:
        time.sleep(0.3)
        host.configure(top=f"max_sessions = {32768 + (0 if kit.CONTROL else (reloads % 2) * 4096)}\ninput_copy_mib = 16")
        reloads += bool(host.cli("drop-state", "--yes") if os.environ.get("FAULT") == "table" else host.cli("reload"))
    for each in threads:
        each.join()
    time.sleep(3)
    fates.update({name: "still open" for sock, name in socks if not judge(sock, name)})
    log = host.log("app").splitlines()
    handled = sum(f"handled {name}" in log for name, fate in fates.items() if fate != "closed in order")
    return set(fates.values()) == {"closed in order"}, (
        f"{reloads} reloads: {rig.tally(list(fates.values()))}; the program had handled {handled} of those that failed, "
        f"and saw {rig.tally([each for each in log if not each.startswith('handled')][:50]) or 'no error'}; resets {host.reasons()}")


kit.run(case)
