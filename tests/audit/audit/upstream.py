"""The upstream of a gateway that relays. It approves each payment and notes it for the checker.

Its connections are logged as the terminals' are. SIGINT ends it.
"""
import asyncio
import contextlib
import dataclasses
import json
import os
import random
import signal
import socket
import struct
import sys
import time
import zlib
from pathlib import Path

from .channel import Channel, Record, WrongAnswer, channel_on, result_of, tls_contexts
from .frames import APPROVAL, PAYMENT, approval_code

_FOLDER = Path(os.environ["AUDIT_DIR"])


async def approve(channel: Channel) -> None:
    crc, unread = 0, b""
    with (_FOLDER / "payments").open("ab", buffering=0) as log:
        while more := await channel.receive(PAYMENT.size - len(unread)):
            if len(unread := unread + more) < PAYMENT.size:
                continue
            session, _, terminal, number, input_crc, output_crc = PAYMENT.unpack(unread)
            log.write(struct.pack("2Q", session, number))
            channel.record.payments.append([session, number])
            if output_crc != crc:
                raise WrongAnswer("a payment has the CRC of other output")
            crc, unread = zlib.crc32(unread, crc), b""
            code = approval_code(terminal & 0xFFFF, input_crc)
            await channel.transmit(channel.seal(APPROVAL.pack(session, number, code)))
    if unread:
        raise EOFError


async def serve(channel: Channel) -> None:
    record = channel.record
    try:
        await channel.open()
        await approve(channel)
        record.result = "complete"  # A store that has no work left may hang up.
    except WrongAnswer as error:
        record.result = f"wrong: {error}"
    except EOFError:
        record.result = "early end"
    except OSError as error:
        record.result = result_of(error)
    finally:
        record.ended = time.time()
        print(json.dumps(dataclasses.asdict(record)), flush=True)
        channel.link.close()


async def main(address: str, port: str) -> None:
    loop, sessions, task = asyncio.get_running_loop(), [], asyncio.current_task()
    assert task
    loop.add_signal_handler(signal.SIGINT, task.cancel)
    contexts = tls_contexts(_FOLDER, server=True) if (_FOLDER / "tls.pem").exists() else []
    with socket.create_server((address, int(port))) as listener:
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(asyncio.CancelledError):
            while True:
                link, (host, host_port) = await loop.sock_accept(listener)
                record = Record("idle", address, int(port), "stay", 0, host, host_port,
                                time.time(), result="left")
                context = random.choice(contexts) if contexts else None
                sessions.append(asyncio.create_task(serve(channel_on(link, record, context))))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
