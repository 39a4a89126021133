"""A drain must close a session between messages. Twenty terminals of the reference gateway each
ask for one reply of 2 MB, and read it at 400 KB/s. The operator drains the host meanwhile. Each
terminal must get its whole reply before the FIN.

CONTROL=1 begins the drain once the replies have been read. SIZE and RATE change the reply and
the reading.
"""
import os
import threading
import time
from rig import CONTROL, Broken, Untried, run

SIZE, RATE, COUNT = int(os.environ.get("SIZE", 2_000_000)), int(os.environ.get("RATE", 400_000)), 20


def case(lab):
    lab.daemon()
    lab.gateway()
    results = []

    def download(terminal):
        got, began, end = 0, time.monotonic(), "FIN"
        terminal.sock.settimeout(60)
        try:
            while chunk := terminal.sock.recv(16384):
                got += len(chunk)
                time.sleep(max(0, began + got / RATE - time.monotonic()))
        except OSError as error:
            end = repr(error)
        terminal.sock.close()
        results.append((got, end))

    terminals = lab.terminals(COUNT)
    threads = [threading.Thread(target=download, args=[each]) for each in terminals]
    for terminal, thread in zip(terminals, threads):
        terminal.ask(reply=SIZE)
        thread.start()
    time.sleep(SIZE / RATE + 3 if CONTROL else 0.5)
    done = lab.cli("drain", "--rate", 200)
    for each in threads:
        each.join()
    short = [each for each in results if each[0] != SIZE]
    figure = (
        f"{len(short)} of {COUNT} replies of {SIZE} bytes were cut short (read {min(results)[0]} to {max(results)[0]}, ended by "
        f"{sorted({end for _, end in results})}); `holdfast drain` exited with {done.returncode}, resets {lab.status()['resets']}"
    )
    if short:
        raise Broken(figure)
    if done.returncode:
        raise Untried(figure + done.stderr)
    return figure


run(case)
