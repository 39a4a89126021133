"""One namespace's terminals. Each checks every byte of its replies, and logs how it ended.

SIGTERM makes each finish its session in order. SIGINT logs those that have not as `hung`.
"""
import asyncio
import contextlib
import dataclasses
import json
import os
import random
import signal
import socket
import ssl
import struct
import sys
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

from harness.network import PORT, family_of

from .channel import Record, WrongAnswer, channel_on, result_of, tls_contexts
from .frames import BLOCK, PUSH_BIT, PUSH_BYTES, STEP, approval_code, reply_words
from .habits import HABITS, MIB, RELAYED

FIRST_PORT = 10_000
_TCP_REPAIR, _TCP_FASTOPEN_CONNECT, _PORTS_EACH = 19, 30, 50
_MULTIPATH_SETTING = Path("/proc/sys/net/mptcp/enabled")
_NOISE = random.randbytes(2 << 20)


@dataclass
class Shift:
    """What the sessions of one process share."""
    pushes: bool
    relayed: bool
    tls: list[ssl.SSLContext]
    stop: asyncio.Event = field(default_factory=asyncio.Event)


class Session:
    def __init__(self, link: socket.socket, record: Record, rng: random.Random,
                 shift: Shift) -> None:
        self.link, self.record, self.rng, self.shift = link, record, rng, shift
        self.stop = shift.stop
        self.habit = HABITS[record.habit]
        self.loop = asyncio.get_running_loop()
        self.expected: asyncio.Queue[tuple[int, int] | None] = asyncio.Queue()
        self.channel = channel_on(link, record, rng.choice(shift.tls) if shift.tls else None)
        self.crc = self.output_crc = self.received = 0

    async def pause(self, longest: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.stop.wait(), self.rng.uniform(0, longest))

    def size(self, limit: int) -> int:
        return self.rng.choice([16, limit, *(self.rng.randint(16, limit) for _ in range(3))])

    async def write(self, sealed: bytes) -> None:
        for at in range(0, len(sealed), self.habit.piece):
            await self.channel.transmit(sealed[at:at + self.habit.piece], self.habit.flags)
            if self.habit.piece == 1:
                await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def request(self) -> None:
        size, reply = self.size(self.habit.request), self.size(self.habit.reply)
        at = self.rng.randrange(MIB)
        last = self.record.ending == "dismissed"
        frame = struct.pack(">IIQ", size, last, reply) + _NOISE[at:at + size - 16]
        self.crc = zlib.crc32(frame, self.crc)
        self.record.asked += reply
        self.expected.put_nowait((self.crc, reply))
        sealed = self.channel.seal(frame)
        self.record.requests += 1
        self.record.unanswered_ends.append(self.record.sent + len(sealed))
        await self.write(sealed)

    async def send_all(self) -> None:
        left, last = self.habit.requests, False
        while left > 0 and not last:
            await self.expected.join()
            if self.rng.random() < 0.8:
                await self.pause(self.habit.think)
            last = self.stop.is_set()  # One more request proves that an idle session lives.
            for _ in range(self.rng.randint(1, self.habit.pipeline)):
                await self.request()
                left -= 1
        await self.end()

    async def end(self) -> None:
        ending = self.record.ending
        if ending == "stay":
            await self.expected.join()
        if ending in ("abort", "vanish", "stay"):
            await self.pause(0.01)
            if ending == "vanish":  # As in a power cut: the socket goes without a word.
                self.link.setsockopt(socket.IPPROTO_TCP, _TCP_REPAIR, 1)
            self.finish("left")
            return
        if ending != "half-close":
            await self.expected.join()
            await self.pause(self.habit.think)
        self.expected.put_nowait(None)
        if ending == "dismissed":
            return
        if ending == "malformed":
            self.record.misbehaved = True
            await self.write(self.channel.seal(struct.pack(">IIQ", 15, 0, 16)))
            return
        if ending == "half-frame":
            sealed = self.channel.seal(struct.pack(">IIQ", 100, 0, 16))
            await self.write(sealed[:self.rng.randint(1, len(sealed))])
        elif self.record.handshake and self.rng.random() < 0.8:
            await self.write(self.channel.farewell())
        with contextlib.suppress(OSError):  # After a reset, which the reader reports.
            self.link.shutdown(socket.SHUT_WR)

    def note_wait(self, began: float) -> None:
        self.record.longest_wait = max(self.record.longest_wait, time.time() - began)
        if time.time() > began + 1:
            self.record.waits.append((began, time.time()))

    async def read(self, size: int, is_timed: bool = True) -> bytes:
        data = b""
        while len(data) < size:
            began = time.time()
            more = await self.channel.receive(size - len(data))
            if is_timed:
                self.note_wait(began)
            if not more:
                await asyncio.sleep(0.2)  # If this was a reset, the sender has been told.
                raise EOFError
            self.received += len(more)
            self.output_crc = zlib.crc32(more, self.output_crc)
            data += more
        return data

    async def read_header(self) -> tuple[int, int, int]:
        """Of the next reply. The pushes before it are checked and counted, and end no wait."""
        if not self.shift.pushes:
            return struct.unpack(">IIQ", await self.read(16))
        began = time.time()
        try:
            header = await self.read_past_pushes()
        except EOFError:
            self.note_wait(began)
            raise
        self.note_wait(began)
        return header

    async def read_past_pushes(self) -> tuple[int, int, int]:
        while True:
            before = self.output_crc
            number, crc, nonce = struct.unpack(">IIQ", await self.read(16, is_timed=False))
            if not number & PUSH_BIT:
                return number, crc, nonce
            if (number ^ PUSH_BIT, crc) != (self.record.pushes, before):
                raise WrongAnswer(f"push {number ^ PUSH_BIT} does not follow what came before")
            body = await self.read(PUSH_BYTES - 16, is_timed=False)
            if body != reply_words(nonce, PUSH_BYTES - 16):
                raise WrongAnswer(f"body of push {self.record.pushes}")
            self.record.pushes += 1

    async def read_reply(self, crc: int, size: int) -> None:
        number, echoed, nonce = await self.read_header()
        if self.shift.relayed and nonce != approval_code(self.record.port, crc):
            raise WrongAnswer(f"reply {number} was not approved by the upstream")
        if (number, echoed) != (self.record.replies, crc):
            raise WrongAnswer(f"header {number} {echoed:x}, not {self.record.replies} {crc:x}")
        if self.habit.nap and self.rng.random() < 0.3:
            await self.pause(self.habit.nap)
        for at in range(0, size - 16, BLOCK):
            block = await self.read(min(BLOCK, size - 16 - at))
            if block != reply_words(nonce + at // 8 * STEP, len(block)):
                raise WrongAnswer(f"body of reply {number} near byte {at}")
            if self.stop.is_set():
                os.utime(sys.stdout.fileno())  # The world waits for as long as replies move.
            await asyncio.sleep(0)
        self.record.replies += 1
        del self.record.unanswered_ends[0]

    async def read_all(self) -> None:
        while (expected := await self.expected.get()) is not None:
            await self.read_reply(*expected)
            self.expected.task_done()
        replies_end = self.received - self.record.pushes * PUSH_BYTES
        with contextlib.suppress(EOFError):
            await self.read_header()
        if self.received - self.record.pushes * PUSH_BYTES != replies_end:
            raise WrongAnswer("more than whole pushes after the last reply")
        self.channel.check_end()
        self.finish("complete")

    def finish(self, result: str) -> None:
        if self.record.result == "hung":
            self.record.result, self.record.ended = result, time.time()

    async def run(self) -> None:
        await self.channel.open()
        tasks = [asyncio.create_task(self.send_all()), asyncio.create_task(self.read_all())]
        try:
            for each in asyncio.as_completed(tasks):
                await each
                if self.record.ended:
                    break
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


def has_multipath() -> bool:
    """In this thread's network namespace. Some kernels start each new one with it off."""
    return _MULTIPATH_SETTING.exists() and _MULTIPATH_SETTING.read_text() == "1\n"


def open_link(record: Record, rng: random.Random, keepalive: list[int]) -> socket.socket:
    multipath = record.habit == "modern" and rng.random() < 0.5 and has_multipath()
    link = socket.socket(family_of(record.address), proto=socket.IPPROTO_MPTCP * multipath)
    link = socket.socket(link.family, link.type, 0, link.detach())  # asyncio knows only TCP.
    if record.habit == "modern" and not multipath:
        link.setsockopt(socket.IPPROTO_TCP, _TCP_FASTOPEN_CONNECT, 1)
    link.setblocking(False)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, rng.random() < 0.5)
    if rng.random() < 0.2 and not multipath:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, rng.choice([536, 700, 1201]))
    if size := HABITS[record.habit].buffers:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size)
    for setting in HABITS[record.habit].options:
        link.setsockopt(*setting)
    if record.ending == "abort":
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, bool(keepalive))
    for option, value in zip((socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT),
                             keepalive):
        link.setsockopt(socket.IPPROTO_TCP, option, value)
    if record.habit not in RELAYED:
        link.bind((record.address, record.port))
    return link


async def converse(link: socket.socket, record: Record, rng: random.Random, shift: Shift) -> None:
    with link:
        session = Session(link, record, rng, shift)
        try:
            if record.began:
                host = "127.0.0.1" if record.habit in RELAYED else record.host
                await session.loop.sock_connect(link, (host, PORT))
            record.connected = time.time()
            await session.run()
        except WrongAnswer as error:
            session.finish(f"wrong: {error}")
        except EOFError:
            session.finish("early end")
        except OSError as error:
            session.finish(result_of(error))
        finally:
            record.ended = record.ended or time.time()
            if record.result != "EADDRNOTAVAIL":  # The terminal's own TIME-WAIT.
                print(json.dumps(dataclasses.asdict(record)), flush=True)


async def terminal(index: int, habit: str, address: str, hosts: list[str], rng: random.Random,
                   keepalive: list[int], shift: Shift) -> None:
    await asyncio.sleep(rng.uniform(0, 2))
    hosts = [host for host in hosts if family_of(host) == family_of(address)]
    turn = 0
    while not shift.stop.is_set():
        port = FIRST_PORT + index * _PORTS_EACH + turn % _PORTS_EACH
        record = Record(habit, address, port, rng.choice(HABITS[habit].endings), time.time(),
                        hosts[index % len(hosts)])
        await converse(open_link(record, rng, keepalive), record, rng, shift)
        if habit in RELAYED:
            return
        turn += not HABITS[habit].reuses_port or record.result == "EADDRNOTAVAIL"
        await asyncio.sleep(rng.choice([0, 0.01, 1]))


async def upstream(address: str, port: int, rng: random.Random, shift: Shift) -> None:
    """The host dials this one, which then asks as a terminal does."""
    loop, sessions = asyncio.get_running_loop(), []
    with socket.create_server((address, port), family=family_of(address)) as listener:
        listener.setblocking(False)

        def accept() -> None:
            with contextlib.suppress(BlockingIOError, ConnectionAbortedError):
                link, host = listener.accept()
                link.setblocking(False)
                habit = rng.choice(["chatty", "idle", "pipelined", "one-shot", "silent", "batch"])
                record = Record(habit, address, port, rng.choice(HABITS[habit].endings), 0,
                                *host[:2])
                sessions.append(asyncio.create_task(converse(link, record, rng, shift)))

        loop.add_reader(listener, accept)
        await shift.stop.wait()
        loop.remove_reader(listener)
    await asyncio.gather(*sessions)


async def main(seed: str, count: int, addresses: list[str], hosts: list[str],
               upstreams: list[tuple[str, int]], keepalive: list[int], habits: list[str],
               pushes: bool, relayed: bool) -> None:
    folder = Path(os.environ["AUDIT_DIR"])
    tls = tls_contexts(folder, server=False) if (folder / "tls.pem").exists() else []
    rng, shift = random.Random(seed), Shift(pushes, relayed, tls)
    shares = [HABITS[habit].share * rng.uniform(0.4, 1.6) for habit in habits]
    everyone = asyncio.gather(*(
        terminal(index, habit, rng.choice(addresses), hosts, random.Random(rng.random()), keepalive,
                 shift) for index, habit in enumerate(rng.choices(habits, shares, k=count))),
        *(upstream(*each, random.Random(rng.random()), shift) for each in upstreams))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, shift.stop.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGINT, everyone.cancel)
    print("started", file=sys.stderr, flush=True)
    with contextlib.suppress(asyncio.CancelledError):
        await everyone


if __name__ == "__main__":
    asyncio.run(main(**json.loads(sys.argv[1])))
