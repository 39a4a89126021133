"""Judges a kept run again. Given a terminal, prints its segments among the faults instead."""
import argparse
from pathlib import Path

from .checker import Checker
from .recorder import ACK, SYN, packed, segments


def trace(folder: Path, address: str, port: int) -> list[tuple[float, str]]:
    """Numbers are offsets from the latest handshake."""
    lines = [(float(line.split()[0]), "# " + line.split(" ", 1)[1])
             for line in (folder / "events").read_text().splitlines()]
    first = {True: 0, False: 0}
    for each in segments(folder / "wire"):
        if each.terminal[0] == packed(address) and port in each.terminal[1:]:
            if each.flags & SYN:
                first[each.from_host] = each.seq + 1
            flags = "".join(name for bit, name in enumerate("FSRP.U") if each.flags >> bit & 1)
            ack = (each.ack - first[not each.from_host]) % 2**32 if each.flags & ACK else "-"
            lines.append((each.time, f"{'host' if each.from_host else 'peer'} {flags} "
                          f"seq {(each.seq - first[each.from_host]) % 2**32} ack {ack} "
                          f"win {each.window} len {each.size}"))
    return sorted(lines, key=lambda line: line[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("address", nargs="?")
    parser.add_argument("port", nargs="?", type=int, help="the host's, for an upstream")
    options = parser.parse_args()
    if options.port:
        for time, line in trace(options.folder, options.address, options.port):
            print(f"{time:.3f} {line}")
    else:
        checker = Checker(options.folder)
        checker.run()
        print(checker.summary())


if __name__ == "__main__":
    main()
