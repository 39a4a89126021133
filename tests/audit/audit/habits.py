"""How terminals behave."""
import socket
from dataclasses import dataclass

MIB = 1 << 20
_TCP, _SO_MAX_PACING_RATE, _SO_RCVBUFFORCE = socket.IPPROTO_TCP, 47, 33


@dataclass(frozen=True)
class Habit:
    """Sizes are drawn between 16 and their limit, with the limit itself one time in five."""
    share: float
    request: int = 300
    reply: int = 300
    think: float = 2.0
    requests: int = 10**9
    pipeline: int = 1
    piece: int = MIB  # Of a request, for each write.
    flags: int = 0  # Of each write, which must then fit the buffer.
    nap: float = 0.0  # The longest that it stops reading.
    buffers: int = 0
    endings: tuple[str, ...] = ("close", "half-close")
    reuses_port: bool = False
    options: tuple[tuple[int, int, int | bytes], ...] = ()  # For setsockopt().

    @property
    def is_prompt(self) -> bool:
        """Whether all of its wait for a reply is the host's doing."""
        return (self.piece == MIB and not self.options and not self.nap
                and max(self.request, self.reply) <= 3000)


USUAL = {
    "idle": Habit(30, think=100),
    "chatty": Habit(25),
    "urgent": Habit(2, piece=100, pipeline=3, flags=socket.MSG_OOB),
    "modern": Habit(3, requests=5),  # Asks for Multipath TCP or Fast Open.
    "one-byte": Habit(4, request=60, piece=1),
    "pipelined": Habit(4, request=3000, reply=3000, pipeline=20, think=6),
    "big-frames": Habit(1, request=MIB, pipeline=2, think=3),
    "big-replies": Habit(0.7, reply=6 * MIB, think=5, nap=1),
    "both-ways": Habit(1, request=MIB // 4, reply=MIB // 4, pipeline=4, think=3, requests=12),
    "stopped-reader": Habit(3, request=50_000, reply=300_000, pipeline=6, nap=12, buffers=30_000,
                            requests=12),
    "tiny-buffers": Habit(4, request=20_000, reply=20_000, buffers=1, nap=2, pipeline=2),
    "one-shot": Habit(8, reply=100_000, requests=1, endings=("half-close",), nap=2),
    "corked": Habit(2, request=4000, pipeline=3, options=((_TCP, socket.TCP_CORK, 1),)),
    "trickle": Habit(2, request=20_000, think=0.1,  # Nearly always has a segment in flight.
                     options=((socket.SOL_SOCKET, _SO_MAX_PACING_RATE, 8000),)),
    "upload": Habit(0.7, request=MIB // 2, reply=16, pipeline=4, requests=8,
                    options=((_TCP, socket.TCP_CONGESTION, b"bbr"),)),
    "clamped": Habit(2, reply=20_000, pipeline=2, options=((_TCP, socket.TCP_WINDOW_CLAMP, 2000),
                                                           (_TCP, socket.TCP_CONGESTION, b"reno"))),
    "silent": Habit(2, requests=0),
    "churn": Habit(10, requests=2, think=1, reuses_port=True,
                   endings=("close", "half-close", "abort", "vanish", "half-frame", "malformed")),
}
ODD = {
    "ping-pong": Habit(1, request=40, reply=40, think=0.02),
    "batch": Habit(3, request=200, reply=2000, pipeline=120, requests=1, endings=("half-close",)),
    "small-mss": Habit(3, request=3000, reply=3000, options=((_TCP, socket.TCP_MAXSEG, 88),)),
    "huge-window": Habit(0.7, reply=2 * MIB, think=6, nap=3, requests=6,
                         options=((socket.SOL_SOCKET, _SO_RCVBUFFORCE, 256 * MIB),)),
    "lazy-acks": Habit(3, reply=5000, options=((_TCP, socket.TCP_DEFER_ACCEPT, 5),)),
    "deaf": Habit(2, request=9000, reply=60_000, pipeline=8, nap=25, buffers=4000, requests=16),
    "brief": Habit(4, requests=0, think=0.01),  # A handshake, and at once a FIN.
    "redialer": Habit(3, reply=30_000, requests=1, think=0.05, reuses_port=True,
                      endings=("abort", "vanish", "vanish")),
}
# For the check's own gateways alone.
DISMISSED = {"dismissed": Habit(8, reply=20_000, requests=1, nap=1, reuses_port=True,
                                endings=("dismissed",))}
# Their bytes go through another stack's program, which makes one connection and never closes it.
NO_MULTIPATH = "left out: terminals on Multipath TCP, which is off in their namespace"
RELAYED = {
    "stack, idle": Habit(1, think=40, endings=("stay",)),
    "stack, chatty": Habit(2, think=1, endings=("stay",)),
    "stack, bulk": Habit(2, request=40_000, reply=40_000, pipeline=2, think=1, endings=("stay",)),
}
HABITS = USUAL | ODD | DISMISSED | RELAYED


def up_to(size: int) -> list[str]:
    return [name for name, habit in (USUAL | ODD).items()
            if max(habit.request, habit.reply) <= size]


def share_coming_and_going(names: list[str]) -> float:
    """The share of such terminals that end their sessions by themselves, and dial again."""
    habits = [HABITS[name] for name in names]
    return (sum(each.share for each in habits if each.requests < Habit.requests)
            / sum(each.share for each in habits))
