"""A gateway that keeps each payment as a record for a back end, for the scripts that need no
guest.
"""
import os
import time
from rig import Broken, until

HOW = os.environ.get("HOW", "")
PROGRAM = r"""
import os, sys
from holdfast import *
tmp, directory, mirror = os.path.dirname(sys.argv[1]), sys.argv[2], sys.argv[3] or None
class Till(Handler):
    def on_message(self, peer, frame):
        peer.append_record(frame.body)
        peer.send(b"k")
    def on_records(self, records):
        if not os.path.exists(tmp + "/back-end-is-up"):
            return 0
        with open(tmp + "/booked", "a") as f:
            f.write("".join(f"{each.number} {(each.data or b'damaged').decode()}\n" for each in records))
        return len(records)
sys.exit(serve(ServerOptions(listen="0.0.0.0:7000", directory=directory, mirror=mirror, if_taken=IfTaken.STAND_BY, framing=Framing.delimiter(b"\n")), Till()))
"""


class Till:
    def __init__(self, lab):
        self.lab, self.peers, self.confirmed, self.sent, self.lost = lab, [], set(), 0, 0
        lab.daemon()

    def start(self, directory=None, mirror="", name="gateway"):
        """False if the start is refused."""
        self.lab.python(PROGRAM, directory or self.lab.store, mirror, name=name, wait=False)
        until(
            lambda: self.lab.procs[name].poll() is not None
            or self.lab.sh("ss -Hltn 'sport = :7000'"),
            30,
        )
        if self.lab.procs[name].poll() is not None:
            return False
        self.peers = self.peers if self.sent else [self.lab.dial() for _ in range(10)]
        return True

    def pay(self, seconds):
        """Every terminal pays ten times a second."""
        for _ in range(max(1, int(seconds * 10))):
            for each in list(self.peers):
                self.sent += 1
                try:
                    each.sendall(b"payment-%d\n" % self.sent)
                    if each.recv(1) != b"k":
                        raise ConnectionError
                    self.confirmed.add(f"payment-{self.sent}")
                except OSError:
                    self.peers.remove(each)
                    self.lost += 1
            time.sleep(0.1)

    def back_end(self, up):
        self.lab.sh(
            f"touch {self.lab.tmp}/booked; {'touch' if up else 'rm -f'} {self.lab.tmp}/back-end-is-up"
        )

    def booked(self):
        with open(f"{self.lab.tmp}/booked") as f:
            return [line.split()[1] for line in set(f) if line.endswith("\n")]

    def settle(self, story=""):
        """Lets the back end take everything, and judges what it got."""
        self.back_end(True)
        until(lambda: len(self.booked()) >= len(self.confirmed), 15)
        booked = self.booked()
        missing, damaged = len(self.confirmed - set(booked)), booked.count("damaged")
        twice = len(booked) - damaged - len(set(booked) - {"damaged"})
        figures = f"{story}of {len(self.confirmed)} confirmed payments {missing} are lost ({damaged} told as damaged) and {twice} booked twice; {self.lost} of 10 sessions are lost"
        if missing or twice or self.lost:
            raise Broken(figures)
        return figures
