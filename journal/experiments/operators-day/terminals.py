"""Sixty uneven terminals, each at its own address. Prints all that is not a prompt, right reply."""
import asyncio
import itertools
import random
import time


async def session(address, gap):
    reader, writer = await asyncio.open_connection("198.18.0.1", 7000, local_addr=(address, 0))
    try:
        for count in itertools.count(1):
            nonce, sent = random.getrandbits(40), time.monotonic()
            writer.write(b"%d\n" % nonce)
            reply = await asyncio.wait_for(reader.readline(), 60)
            if reply != b"%d %d\n" % (count, nonce):
                return "WRONG" if reply else "closed"
            if time.monotonic() - sent > 1:
                print("waited", round(time.monotonic() - sent, 1), address, flush=True)
            await asyncio.sleep(random.expovariate(1 / gap))
    finally:
        writer.close()


async def terminal(number):
    while True:
        try:
            end = await session(f"198.18.0.{10 + number}", 0.2 if number < 5 else 2)
        except OSError as error:
            end = type(error).__name__
        print(end, 0, number, flush=True)
        await asyncio.sleep(2)


async def main():
    await asyncio.gather(*map(terminal, range(60)))

asyncio.run(main())
