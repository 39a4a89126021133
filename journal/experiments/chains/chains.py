"""Random chains of crashes, damage, restores and mistaken starts, under load.

chains.py NEW OLD SEED [MOVE,MOVE,...] [inner|outer] [key]. NEW and OLD each have bin/ledger,
bin/holdfast and lib/. It stops at the first broken promise, and prints the chain and the logs.
"""
import collections
import fcntl
import hashlib
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness.network import HOST, TERMINAL
from harness.process import wait_until
from harness.rig import Rig

NEW, OLD, SEED = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
os.environ["HOLDFAST_BUILD_DIR"] = str(NEW)
os.environ["LD_LIBRARY_PATH"] = str(NEW / "lib")

rng = random.Random(SEED)
EXT4_IOC_SHUTDOWN = 0x8004587D


def sh(*argv):
    return subprocess.run(list(map(str, argv)), stderr=subprocess.DEVNULL).returncode


def thread(*call):
    return threading.Thread(target=call[0], args=call[1:], daemon=True).start()


class World:
    def __init__(self, rig):
        self.rig, self.chain, self.wrong = rig, [], []
        self.acked, self.resets, self.forwarded = set(), [], []
        self.progress, self.paused, self.peers = [0] * 24, False, {}
        self.dir, self.books, self.build = rig.dir / "store", rig.dir / "books", NEW
        self.outer = "outer" in sys.argv or (rng.random() < 0.7 and "inner" not in sys.argv)
        self.mirror = rig.dir / "mirror"
        self.disks = [rig.dir / "a", rig.dir / "b"]
        if "disks" in sys.argv:  # Run it under `unshare --mount`.
            self.outer, self.dir, self.mirror = True, rig.dir / "a/store", rig.dir / "b/mirror"
            for disk in self.disks:
                assert not sh("sh", "-ec",
                              "truncate -s 1500M $0.img; mkfs.ext4 -q $0.img; mkdir $0;"
                              "mount -o loop $0.img $0", disk)
                rig.cleanup.callback(sh, "umount", "-l", disk)
        self.mirror.mkdir()
        self.options = dict(workers=2) | {k: 1 for k in ("single", "high_water") if k in sys.argv}
        if "key" in sys.argv or rng.random() < 0.3:
            (rig.dir / "key").write_bytes(rng.randbytes(32))
            (rig.dir / "key").chmod(0o600)
            self.options["key"] = rig.dir / "key"
        self.backups, self.lossy, self.rebooted = [], False, False
        rig.write_config(hold_seconds=120, service=f'upstreams = ["{TERMINAL}:9000"]\n'
                         '[[service]]\nname = "other"\nport = 7001\nuser = "root"')
        if "upgrade" in sys.argv:  # The daemon stays that of 0.4.0 until it is first restarted.
            self.build = OLD
            self.start_old_daemon()
        else:
            self.daemon = rig.start_daemon()
        listener = rig.net.terminal.open_socket()
        listener.bind((TERMINAL, 9000))
        listener.listen()
        listener.settimeout(None)
        thread(lambda: [thread(self.upstream, listener.accept()[0]) for _ in iter(int, 1)])
        self.note(f"outer={self.outer} {self.options}")
        self.start()
        for index in range(len(self.progress)):
            thread(self.terminal, index)

    def note(self, text):
        self.chain.append(text)

    def upstream(self, link):
        try:
            self.forwarded.extend(line.split() for line in link.makefile() if line[-1] == "\n")
        except OSError:
            self.resets.append("upstream")

    def terminal(self, index):
        own, number = random.Random(index), 0
        while True:
            count, peer = 0, self.rig.net.terminal.open_socket()
            peer.settimeout(None)
            try:
                peer.connect((HOST, 7000))
                lines = peer.makefile()
                while True:
                    time.sleep(own.random() * (0.004 if index < 2 else 0.3))
                    if self.paused:
                        continue
                    name = f"{index}-{(number := number + 1)}"
                    peer.sendall(f"{name} {'x' * own.choice([9] * 30 + [900, 70000])}\n".encode())
                    if (reply := lines.readline()) != f"{name} {(count := count + 1)}\n":
                        self.wrong.append((name, count, reply))
                        return
                    self.acked.add(name)
                    self.progress[index] += 1
            except OSError as error:
                self.resets += [f"{index} {error}"] * bool(count)
                time.sleep(0.2)

    def spawn(self, **more):
        options = dict(host=HOST, port=7000, upstream=f"{TERMINAL}:9000", dir=self.dir,
                       books=self.books, mirror=self.mirror if self.outer else "")
        options |= self.options | more
        if "no_mirror" in options:
            del options["mirror"]
        return self.rig.spawn(self.build / "bin/ledger", *(f"{k}={v}" for k, v in options.items()),
                              env={"LD_LIBRARY_PATH": str(self.build / "lib")})

    def start(self, **more):
        self.gateway = self.spawn(**more)

    def stop(self):
        self.note(how := rng.choice(["kill", "kill", "term"]))
        if how == "term":
            assert self.gateway.terminate() == 0, "a clean stop failed"
        self.kill(self.gateway)

    def kill(self, process):
        workers = process.children()
        process.kill()

        def gone(pid):
            return sh("grep", "-qs", "^State:.[^Z]", *Path(f"/proc/{pid}/task").glob("*/status"),
                      "/dev/null")
        wait_until(lambda: all(map(gone, workers)), "the workers' end")

    def restart(self):
        """Through a dry run, and perhaps a few starts that are cut short."""
        if rng.random() < 0.3:
            before = self.digest()
            assert self.spawn(dry=1).wait(60) == 0, "FALSE REFUSAL by a dry run"
            assert self.digest() == before, "a dry run changed files"
        for _ in range(rng.choice([0, 0, 1, 4])):
            self.start()
            time.sleep(pause := rng.uniform(0.005, 0.2))
            self.note(f"cut short at {pause:.3f}")
            assert self.gateway.running(), "FALSE REFUSAL"
            self.kill(self.gateway)
        self.start()

    def settle(self, resets_allowed=False):
        before = list(self.progress)

        def served():
            assert self.gateway.running(), "FALSE REFUSAL, or the gateway exited"
            assert not self.wrong, f"WRONG ANSWER {self.wrong}"
            return all(now > then + 1 for now, then in zip(self.progress, before))
        wait_until(served, "every terminal's reply", 40)
        time.sleep(1.0 if resets_allowed else rng.uniform(0, 0.6))
        assert resets_allowed or not self.resets, f"{len(self.resets)} RESETS {self.resets[:3]}"
        self.resets.clear()

    def tops(self):
        return [self.dir, self.mirror][:1 + self.outer]

    def digest(self, tops=None):
        return {path: path.is_file() and hashlib.md5(path.read_bytes()).digest()
                for top in tops or self.tops() for path in top.rglob("*") if path.name != "lease"}

    def refused(self, tops=None, **more):
        if tops is None:
            time.sleep(0.1)
        before, outside = self.digest(tops), (self.books.stat().st_size, len(self.forwarded))
        for extra in rng.choice([[{}], [{}, {}], [dict(dry=1), {}]]) if tops is None else [{}]:
            self.note(f"mistaken start {more | extra}")
            mistake = self.spawn(**more, **extra)
            wait_until(lambda: not mistake.running(), "a refusal: FALSE ADMISSION", 15)
            assert mistake.wait() > 0, "FALSE ADMISSION"
        after = self.digest(tops)
        assert after == before, f"a refusal changed {dict(after.items() ^ before.items()).keys()}"
        assert tops or outside == (self.books.stat().st_size,
                                   len(self.forwarded)), "a refused store acted"

    def copy_of(self, side, store):
        store *= "single" not in self.options
        return (self.tops()[side] / store) if self.outer else self.dir / store / ("mirror" * side)

    def harm(self, side, names="*", store=""):
        store = store or rng.choice(sorted(each.name for each in self.dir.glob("store-*")) or [""])
        folder = self.copy_of(side, store)
        files = sorted(each for each in folder.glob(names) if each.is_file()
                       and each.stat().st_size)
        for path in rng.sample(files, min(len(files), rng.choice([1, 2, 99]))):
            how, size = rng.choice(["flip", "zero", "noise", "cut", "remove"]), path.stat().st_size
            self.note(f"{how} {path.relative_to(self.rig.dir)}")
            if how == "remove":
                path.unlink()
                continue
            with path.open("r+b") as file:
                data = file.read()
                used = [at for at in range(0, size, 4096) if any(data[at:at + 64])] or [0]
                if how == "cut":
                    file.truncate(rng.choice(used))
                    continue
                for at in rng.choice([used[-2:], used[:1], used, rng.choices(used, k=5)]):
                    file.seek(at)
                    block = data[at:at + 4096]
                    file.write({"zero": bytes(len(block)), "noise": rng.randbytes(len(block)),
                                "flip": block[:-1][:(n := rng.randrange(min(len(block), 200)))]
                                + bytes([block[n] ^ 4])}[how])

    def restore(self, backup, side):
        top, how = self.tops()[side], rng.choice(["new", "in place"])
        self.note(f"restore {top.name} from {backup.name}, {how}")
        if how == "new":
            sh("rm", "-rf", top)
        sh("cp", "-aT", backup / str(side), top)

    # The moves. One that returns true may reset sessions.

    def move_restart(self):
        self.stop()
        self.restart()

    def move_worker(self):
        if workers := self.gateway.children():
            os.kill(rng.choice(workers), signal.SIGKILL)

    def move_standby(self, meanwhile=lambda: None):
        standby = self.spawn(standby=1)
        wait_until(lambda: "standing by" in standby.output() or not standby.running(), "a standby")
        meanwhile()
        time.sleep(rng.random())
        self.stop()
        self.gateway = standby

    def move_take_over(self):
        old = self.gateway
        old.freeze()
        self.start(take_over=1)
        self.settle()
        old.thaw()
        time.sleep(0.3)
        self.kill(old)

    def move_rescale(self):
        self.stop()
        self.options["workers"] = rng.randint(1, 4)
        self.note(f"workers={self.options['workers']}")
        self.restart()

    def move_back_end(self):
        down = Path(f"{self.books}.down")
        down.unlink() if down.exists() else down.touch()

    def move_backup(self):
        self.backups.append(backup := self.rig.dir / f"backup-{len(self.backups)}")
        backup.mkdir()
        if stopped := rng.random() < 0.5:
            self.stop()
        for side, top in enumerate(self.tops()):
            sh("cp", "-a", top, backup / str(side))
        if stopped:
            self.start()

    def move_damage(self):
        self.stop()
        self.harm(rng.randrange(2))
        self.restart()

    def move_damage_under_standby(self):
        old = self.gateway
        standby = self.spawn(standby=1)
        wait_until(lambda: "standing by" in standby.output() or not standby.running(), "a standby")
        old.freeze()
        time.sleep(0.1)
        self.harm(rng.randrange(2))
        self.kill(old)
        self.gateway = standby

    def move_damage_live(self):
        self.gateway.freeze()
        time.sleep(0.1)
        self.harm(rng.randrange(2))
        self.gateway.thaw()
        time.sleep(1.5)
        self.kill(self.gateway)
        self.restart()

    def move_damage_both(self):
        """In files of different names."""
        self.stop()
        side = rng.randrange(2)
        self.harm(side, "log-0", "store-0")
        self.harm(1 - side, rng.choice(["log-1", "[!l]*"]), "store-0")
        self.restart()

    def move_damage_in_turn(self):
        """The second copy is damaged after the first has had time for its repair."""
        side, name = rng.randrange(2), ""
        Path(f"{self.books}.down").touch()
        for each in (side, 1 - side):
            time.sleep(float(os.environ.get("BETWEEN", 9)))
            self.stop()
            name = name or max(self.copy_of(each, "store-0").glob("rec*")).name
            self.harm(each, name, "store-0")
            self.start()
            self.settle()
        self.audit()

    def move_take_over_and_reboot(self):
        old = self.gateway
        old.freeze()
        self.start(take_over=1)
        time.sleep(rng.uniform(0.05, 0.25))
        self.kill(self.gateway)
        self.kill(old)
        return self.reboot()

    def move_reboot_without_state(self):
        self.stop()
        self.daemon.kill()
        sh("rm", "-rf", self.rig.dir / "state")
        return self.reboot()

    def move_reboot_twice(self):
        self.move_reboot()
        time.sleep(rng.uniform(0, 0.3))
        self.kill(self.gateway)
        return self.reboot()

    def move_disk(self):
        """One disk dies, fills up or is not mounted. The gateway may be restarted meanwhile."""
        disk = self.rig.dir / rng.choice(os.environ.get("SIDE", "ab"))
        how = rng.choice(os.environ.get("DISK", "dead full unmounted read-only").split())
        then = rng.choice(os.environ.get("THEN",
                                         "settle move_restart move_standby move_worker").split())
        self.note(f"{disk.name} is {how}, then {then}")
        if how == "dead":
            fcntl.ioctl(root := os.open(disk, os.O_RDONLY), EXT4_IOC_SHUTDOWN, b"\2\0\0\0")
            os.close(root)
        elif how == "hung":
            assert disk.is_mount()
            sh("fsfreeze", "-f", disk)
            try:
                self.settle()
            finally:
                sh("fsfreeze", "-u", disk)
        elif how == "full":
            sh("fallocate", "-l", "2G", disk / "filler")
        else:
            self.stop()
            sh("umount", disk) if how == "unmounted" else sh("mount", "-o", "remount,ro", disk)
            self.start()
        time.sleep(10 if how == "full" else 1)
        self.settle()
        getattr(self, then)()
        self.settle()
        self.kill(self.gateway)
        sh("umount", disk)
        assert not sh("sh", "-c", "mountpoint -q $0 && exit 1; rm -rf $0/*;"
                      "mount -o loop $0.img $0 && rm -f $0/filler", disk)
        self.restart()

    def move_disks_lose_power(self):
        """Both lose what was not synced, a moment apart."""
        for disk in rng.sample(self.disks, 2):
            fcntl.ioctl(root := os.open(disk, os.O_RDONLY), EXT4_IOC_SHUTDOWN, b"\2\0\0\0")
            os.close(root)
            time.sleep(rng.choice([0, 0, 0.01, 0.3]))
        self.kill(self.gateway)
        for disk in self.disks:
            wait_until(lambda: not sh("umount", disk))
            assert not sh("mount", "-o", "loop", f"{disk}.img", disk)
        return rng.choice([self.restart, self.reboot])()

    def move_new_key(self):
        """The old key is dropped once a dry run passes without it. Then one copy is damaged."""
        self.stop()
        old, self.options["key"] = self.options.get("key"), self.rig.dir / f"key{len(self.chain)}"
        self.options["key"].write_bytes(rng.randbytes(32))
        self.options["key"].chmod(0o600)
        self.start(old_key=old or "")
        self.settle()
        wait_until(lambda: time.sleep(0.5) or self.spawn(dry=1).wait() == 0, "the change of key",
                   60)
        time.sleep(8)
        self.stop()
        clear = [path for path in self.digest() if path.is_file() and b"x" * 9 in path.read_bytes()]
        assert not clear, f"CLEAR TEXT in {clear}"
        self.harm(rng.randrange(2))
        self.restart()
        self.settle()
        for backup in self.backups:
            sh("rm", "-rf", backup)
        self.backups.clear()
        self.move_backup()

    def move_erasure(self):
        """No payment may stay in either copy, once it has been dealt with and the gateway stops."""
        names = [f"row/{name}".encode() for name in rng.sample(sorted(self.acked) or ["none"], 1)]
        self.audit()
        assert self.gateway.terminate() == 0, "a clean stop failed"
        left = [path for path in self.digest() if path.is_file()
                and re.search(names[0] + b"[^0-9]", path.read_bytes())]
        assert not left, f"NOT ERASED from {left}"
        self.start()

    def move_delete(self):
        live = rng.random() < 0.4
        live or self.stop()
        side = rng.randrange(2) if self.outer else 1
        target = rng.choice([self.copy_of(side, "store-0"), self.copy_of(side, "store-1"),
                             *self.tops()[side:side + self.outer]])
        self.note(f"delete {target.relative_to(self.rig.dir)} live={live}")
        sh("rm", "-rf", target)
        if live:
            time.sleep(2)
            self.note(f"running={self.gateway.running()}")
            self.kill(self.gateway)
        self.restart()

    def move_restore_one(self):
        if self.outer:
            self.stop()
            self.restore(rng.choice(self.backups), rng.randrange(2))
            self.restart()

    def move_old_copy(self):
        """Both copies are old, or one is old and the other missing. Then the real ones return."""
        self.stop()
        for top in self.tops():
            top.rename(f"{top}.real")
        for side in rng.choice([[0, 1], [0, 1], [0], [1]]) if self.outer else [0]:
            self.restore(rng.choice(self.backups), side)
        self.refused(**rng.choice([{}, {}, dict(standby=1), dict(take_over=1), dict(workers=4),
                                   dict(workers=1), dict(plain=1), dict(port=7001)]))
        for top in self.tops():
            sh("rm", "-rf", top)
            Path(f"{top}.real").rename(top)
        self.restart()

    def move_copy_beside(self):
        backup = rng.choice(self.backups)
        how = rng.choice([{}, dict(standby=1), dict(take_over=1), dict(accept=1),
                          dict(take_over=1, accept=1), dict(workers=4)])
        # With the real mirror, a takeover is right to succeed.
        mirror = rng.choice([backup / "1", *[self.mirror] * ("take_over" not in how)])
        self.refused([backup], dir=backup / "0", mirror=mirror if self.outer else "", **how)

    def move_wrong_options(self):
        self.stop()
        self.refused(**rng.choice([dict(plain=1), dict(port=7001)]))
        self.restart()

    def move_metadata(self):
        self.stop()
        self.note(command := rng.choice([
            "chown -R 1:1 $0; chown -R 0:0 $0", "find $0 -exec touch {} +",
            "mv $0 $0.x; mv $0.x $0", "cp -al $0 $0.x; rm -r $0.x"]))
        for top in self.tops():
            sh("sh", "-c", command, top)
        if rng.random() < 0.5:
            return self.reboot()
        self.restart()

    def move_copy_current(self):
        self.stop()
        for top in self.tops():
            sh("sh", "-c", "cp -a $0 $0.x; rm -r $0; mv $0.x $0", top)
        self.restart()

    def move_alone(self):
        """It serves for a while without its mirror."""
        self.stop()
        self.note(how := rng.choice([dict(no_mirror=1), dict(mirror="")]))
        self.start(**how)
        self.settle()
        self.move_restart()

    def move_rollback(self):
        self.note(how := rng.choice(["restart", "standby", "take_over"]))
        self.build = OLD
        if how == "restart":
            self.stop()
            self.start()
        else:
            getattr(self, f"move_{how}")()
        self.settle()
        if rng.random() < 0.3:
            self.note("rescale under 0.4.0")
            self.stop()
            self.options["workers"] = rng.randint(1, 4)
            self.start()
            self.settle()
        self.build = NEW
        self.note(how := rng.choice(["restart", "standby", "take_over", "reboot"]))
        return getattr(self, f"move_{how}")()

    def move_rollback_host(self):
        """The daemon goes back too, and both come forward again in either order."""
        def new_daemon():
            self.daemon.terminate()
            self.daemon = self.rig.start_daemon()

        def new_gateway():
            self.build = NEW
            rng.choice([self.move_restart, self.move_standby])()
        self.stop()
        self.daemon.terminate()
        self.build = OLD
        self.start_old_daemon()
        self.start()
        for step in rng.sample([new_daemon, new_gateway], 2):
            self.settle()
            self.note(step.__name__)
            step()

    def start_old_daemon(self):
        self.daemon = self.rig.spawn(OLD / "bin/holdfast", "daemon", "--config",
                                     self.rig.config_path,
                                     env={"LD_LIBRARY_PATH": str(OLD / "lib")})
        self.daemon.wait_for("is serving")

    def move_daemon(self):
        self.daemon.kill()
        if rng.random() < 0.5:
            self.stop()
            self.start()
        time.sleep(rng.random())
        self.daemon = self.rig.start_daemon()

    def reboot(self, meanwhile=lambda: None):
        self.rebooted = True
        self.note(how := rng.choice(["power failure", "reboot"]))
        if how == "reboot" and self.daemon.running():
            self.daemon.terminate()
        self.daemon.kill()
        for path in self.rig.dir.glob("control.sock*"):
            sh("rm", "-rf", path)
        self.rig.net.replace_host()
        self.daemon = self.rig.start_daemon()
        self.rig.net.host_up()
        meanwhile()
        self.restart()
        return True

    def move_reboot(self):
        self.stop()
        return self.reboot()

    def move_reboot_and_harm(self):
        self.stop()

        def restore():
            return self.restore(rng.choice(self.backups), rng.randrange(2))

        def delete():
            return sh("rm", "-rf", rng.choice(self.tops()))
        return self.reboot(rng.choice([lambda: self.harm(rng.randrange(2)),
                                       *[restore, delete] * self.outer]))

    def move_reboot_on_old_copy(self):
        time.sleep(1.5)
        self.stop()

        def mistake():
            backup = rng.choice(self.backups)
            for side, top in enumerate(self.tops()):
                top.rename(f"{top}.real")
                self.restore(backup, side)
            self.refused()
            for top in self.tops():
                sh("rm", "-rf", top)
                Path(f"{top}.real").rename(top)
        return self.reboot(mistake)

    def move_snapshot_of_all(self):
        """Every disk is rolled back in place, which only the back end's mark can show."""
        if "high_water" not in self.options:
            return False
        Path(f"{self.books}.down").unlink(missing_ok=True)
        tops = [*self.tops(), self.rig.dir / "state"]

        def copy(source, target):
            for top in tops:
                sh("cp", "-aT", old := Path(f"{top}{source}"), new := Path(f"{top}{target}"))
                sh("rm", "-rf",
                   *(p for p in new.rglob("*") if not (old / p.relative_to(new)).exists()))
        for name in (".then", ".now"):
            self.stop()
            copy("", name)
            if name == ".then":
                self.start()
                self.settle()
        self.daemon.kill()
        copy(".then", "")
        return self.reboot(lambda: (self.refused(), copy(".now", "")))

    def move_one_store_old(self):
        if "single" in self.options:
            return
        self.stop()
        backup, name = rng.choice(self.backups), rng.choice(["store-0", "store-1"])
        self.note(how := rng.choice(["old", "missing"]))
        self.note(name)
        for side, top in enumerate(self.tops()):
            (top / name).rename(f"{top}.real")
            how == "old" and sh("cp", "-a", backup / str(side) / name, top)
        self.refused()
        for top in self.tops():
            sh("rm", "-rf", top / name)
            Path(f"{top}.real").rename(top / name)
        self.restart()

    def move_accept_and_go_back(self):
        """The store that was real until the acceptance is refused after it."""
        self.stop()
        for side, top in enumerate(self.tops()):
            sh("cp", "-a", top, f"{top}.was")
        self.start()
        self.settle()
        self.settle(self.move_accept())
        self.stop()
        for top in self.tops():
            top.rename(f"{top}.real")
            Path(f"{top}.was").rename(top)

        def mistake():
            self.refused()
            for top in self.tops():
                sh("rm", "-rf", top)
                Path(f"{top}.real").rename(top)
        self.reboot(mistake) if rng.random() < 0.5 else (mistake(), self.restart())
        return True

    def move_lose_a_store_of_0_4_0(self):
        """That release has added a store, which the backup lacks."""
        self.stop()
        self.build, self.options["workers"] = OLD, 4
        self.start()
        self.settle()
        self.build = NEW
        self.settle(self.move_reboot())
        Path(f"{self.books}.down").touch()
        self.settle()
        return self.move_accept()

    def move_accept(self):
        self.stop()
        backup = rng.choice(self.backups)
        for side, top in enumerate(self.tops()):
            sh("rm", "-rf", top)
            self.restore(backup, side)
        self.refused()
        self.lossy = True
        if rng.random() < 0.5:
            self.start(accept=1)
            time.sleep(rng.uniform(0.02, 0.2))
            self.kill(self.gateway)
        self.start(accept=1)
        return True

    def audit(self):
        """Every acknowledged payment is booked under one number, and its row is forwarded once."""
        self.paused = True
        was_down = Path(f"{self.books}.down").exists()
        Path(f"{self.books}.down").unlink(missing_ok=True)
        time.sleep(0.5)
        for _ in range(20 if self.lossy else 100):
            time.sleep(0.2)
            rows = [line.split() for line in self.books.read_text().splitlines()]
            unbooked = self.acked - {row[2] for row in rows}
            unsent = self.acked - {row[0] for row in self.forwarded}
            if self.rebooted:  # An upstream's reset loses what was on its way there.
                unsent -= set(Path(f"{self.books}.due").read_text().split())
            if not unbooked and not unsent:
                break
        reported = len({row[0] for row in rows if row[1] == "1"})
        assert self.lossy or not reported, f"{reported} DAMAGED RECORDS"
        assert len(unbooked) <= reported, f"{len(unbooked)} RECORDS LOST, {reported} reported"
        twice = collections.Counter(name for _, name in {(r[0], r[2]) for r in rows if r[1] == "0"})
        assert max(twice.values(), default=1) == 1, f"BOOKED TWICE {twice.most_common(3)}"
        assert self.lossy or not unsent, f"{len(unsent)} ROWS LOST"
        twice = collections.Counter(row[0] for row in self.forwarded if len(row) == 1)
        assert max(twice.values(), default=1) == 1, f"FORWARDED TWICE {twice.most_common(3)}"
        assert self.lossy or all(len(row) == 1 for row in self.forwarded
                                 if row[0] in self.acked), "FALSELY STALE"
        self.total = getattr(self, "total", 0) + len(self.acked)
        self.acked.clear()
        os.truncate(self.books, 0)
        self.lossy = self.rebooted = self.paused = False
        if was_down:
            self.move_back_end()


def main():
    every = [name[5:] for name in dir(World) if name.startswith("move_")
             and ("disks" in sys.argv or "disk" not in name) and not re.search("in_turn|0_4_0",
                                                                               name)]
    picked = sys.argv[4].split(",") if len(sys.argv) > 4 else ["all"]
    moves = [m for m in every if f"-{m}" not in picked] if "all" in picked else picked
    rig = Rig()
    world = World(rig)
    try:
        world.settle()
        drawn = rng.choices(moves, k=int(os.environ.get("MOVES", 20)))
        for move in ["back_end"] * rng.randrange(2) + ["backup"] + drawn:
            if world.backups and world.build == OLD:
                world.build = NEW
                rng.choice([world.move_restart, world.move_standby, world.move_old_copy])()
                world.settle()
            world.note(f"\n  {move.upper()}")
            lossy = getattr(world, f"move_{move}")()
            world.settle(lossy)
            if lossy:
                world.audit()
        world.audit()
        print(f"seed {SEED}: clean, {world.total} payments", *world.chain * ("CHAIN" in os.environ))
    except Exception as error:
        print(f"seed {SEED}: FAILED {error!r:.700}\n ", "; ".join(map(str, world.chain))[-1500:])
        for each in [each for each in rig.processes
                     if "ledger" in each.log.name][-3:] + [world.daemon]:
            print(f"--- {each.log.name} {each.status()}\n{each.output()[-700:]}")
        rig.kill_all()
        if os.environ.get("KEEP"):
            sh("cp", "-aT", rig.dir, f"{os.environ['KEEP']}/{SEED}")
    finally:
        rig.close()
        sys.stdout.flush()
        os._exit(0)


main()
