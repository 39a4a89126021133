"""Faults that really lose state. Each notes what it took, so only those sessions are excused."""
import contextlib
import errno
import re
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .faults import Faults
from .succession import keep_a_standby, promote


@contextlib.contextmanager
def harming(faults: Faults, kind: str) -> Iterator[dict[str, Any]]:
    with faults.gateway_down(), faults.span(kind) as span:
        yield span
    faults.world.supervise(3)


def accept_loss(faults: Faults) -> None:
    """The operator's step, without which the next start may be refused."""
    (faults.world.store / "accept-loss").touch()


def copy_store(faults: Faults, then_stall: bool = False) -> float:
    world = faults.world
    world.gateway.freeze()
    copied = time.time()
    subprocess.run(["cp", "-a", world.store, world.folder / "backup"], check=True)
    if then_stall:
        world.set_disk("n")
    world.gateway.thaw()
    return copied


def restore_store(faults: Faults, copied: float, drop_state: bool, forked: bool = False) -> None:
    with harming(faults, "old store") as span:
        span.update(copied=copied, forked=forked)
        shutil.rmtree(faults.world.store)
        (faults.world.folder / "backup").rename(faults.world.store)
        accept_loss(faults)
        if drop_state:
            faults.drop_state()


def old_store(faults: Faults, drop_state: bool = False) -> None:
    copied = copy_store(faults)
    time.sleep(faults.rng.choice([0.02, 0.3, 3]))
    restore_store(faults, copied, drop_state)


def old_store_and_drop_state(faults: Faults) -> None:
    old_store(faults, drop_state=True)


def old_store_under_a_standby(faults: Faults) -> None:
    """The standby has followed the store past the copy, which replaces its files or their bytes."""
    world, backup = faults.world, faults.world.folder / "backup"
    keep_a_standby(faults)
    copied = copy_store(faults)
    time.sleep(faults.rng.choice([0.02, 0.3, 3]))
    standby, = world.standbys
    standby.freeze()
    with faults.span("outage"), faults.span("old store") as span:
        world.gateway.kill()
        span.update(copied=copied, forked=False)
        if faults.rng.random() < 0.5:
            shutil.rmtree(world.store)
        shutil.copytree(backup, world.store, dirs_exist_ok=True)
        shutil.rmtree(backup)
    promote(faults, standby.thaw)
    with harming(faults, "old store") as span:  # The standby refuses each store that has moved on.
        span.update(copied=copied, forked=False)
        accept_loss(faults)


def fork_store(faults: Faults) -> None:
    """The gateway dies with a batch that no peer has heard of, and goes on from a replica that
    lacks it. That may cost nothing. Later it is moved back. No other track may use the disk."""
    world = faults.world
    world.set_disk("z")
    time.sleep(0.1 + world.push_ms / 1000)  # Every session has something in the next batch.
    copied = copy_store(faults, then_stall=True)
    time.sleep(0.3)
    with faults.gateway_down():
        world.set_disk("-")
        world.store.rename(world.folder / "branch")
        (world.folder / "backup").rename(world.store)
        (world.folder / "branch").rename(world.folder / "backup")
    world.supervise(faults.rng.uniform(0.5, 2))
    restore_store(faults, copied, drop_state=faults.rng.random() < 0.3, forked=True)


def flip_bits_in(faults: Faults, path: Path) -> Iterator[tuple[int, int]]:
    """Yields the store id and sequence number of each batch that it damages."""
    rng = faults.rng
    with path.open("r+b") as log:
        data = log.read()
        heads = [at for at in range(0, len(data), 4096) if data.startswith(b"HFSBATCH", at)]
        for head in rng.sample(heads, min(len(heads), rng.randint(0, 8))):
            at = head + rng.randrange(rng.choice([128, 400, 4096]))
            log.seek(at)
            log.write(bytes([data[at] ^ 1 << rng.randrange(8)]))
            yield struct.unpack_from("<QQ", data, head + 16)
    shutil.rmtree(path.parent / "mirror", ignore_errors=True)  # It would repair them all.


def flip_bits(faults: Faults) -> None:
    with harming(faults, "damaged store") as span:
        span["batches"] = [batch for path in sorted(faults.world.store.glob("store-*/log-*"))
                           for batch in flip_bits_in(faults, path)]
        # A relay that loses its upstream resets the terminals that wait for it.
        span["wholly"] = [store for store, number in span["batches"]
                          if (store, number + 1) in span["batches"] or faults.world.relays]
        accept_loss(faults)  # Without its last batch, a store is an old copy.


def lose_store(faults: Faults) -> None:
    with harming(faults, "deleted store") as span:
        identity = faults.rng.choice(sorted(faults.world.store.glob("store-*/identity")))
        span["store"], = struct.unpack_from("<Q", identity.read_bytes(), 16)
        shutil.rmtree(identity.parent)
        accept_loss(faults)


def return_at_the_deadline(faults: Faults, drop_state: bool = False) -> None:
    """Resuming races the hold timer. Either may win, for each session."""
    with faults.span("late return"):
        with faults.gateway_down():
            if drop_state:
                faults.drop_state()
            time.sleep(faults.world.hold_seconds + faults.rng.uniform(-0.15, 0.05))
        faults.world.supervise(3)


def return_at_the_deadline_without_a_table(faults: Faults) -> None:
    return_at_the_deadline(faults, drop_state=True)


def reboot_without_records(faults: Faults) -> None:
    with faults.span("reboot"):
        faults.reboot(meanwhile=faults.world.records.unlink)


def flip_bits_in_records(faults: Faults) -> None:
    """Each flip may cost one session. The file's first page is its header."""
    with harming(faults, "damaged records") as span, faults.world.records.open("r+b") as file:
        data = file.read()
        used = [found.start() for found in re.compile(rb"[^\0]").finditer(data, 4096)]
        span["budget"] = min(len(used), 5)
        for at in faults.rng.sample(used, span["budget"]):
            file.seek(at)
            file.write(bytes([data[at] ^ 1 << faults.rng.randrange(8)]))


def fill_state_disk(faults: Faults) -> None:
    """Sessions may wait if the store is there too, but this excuses nothing."""
    filler = faults.world.folder / "state/filler"
    assert filler.parent.is_mount(), "this trial needs a state disk of its own"
    try:
        with filler.open("wb", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass
    except OSError as error:
        assert error.errno == errno.ENOSPC
    time.sleep(faults.rng.uniform(3, 15))
    filler.unlink()
