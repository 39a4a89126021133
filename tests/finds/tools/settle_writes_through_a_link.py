"""A gateway's unprivileged user must not be able to make root's commands write elsewhere. That
user's store has an undelivered message, and the user replaces the store's `lease` by a symbolic
link to a file that only root may touch, here one in a temporary folder. Root then does as the
alert HoldfastMessagesUndelivered asks, and runs `holdfast store settle`. Root's file must not
change.

CONTROL=1 makes no link.
"""
import subprocess
import sys
from rig import CONTROL, NEW, Broken, Untried, run, until

USER = {"user": 65534, "group": 65534, "extra_groups": [], "cwd": "/"}
GATEWAY = """
import holdfast, sys
class Numbers(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.send(b"%d\\n" % int(frame.body))
        connection.pause_input(True)
        connection.set_timer(0.5)
    def on_timer(self, connection):
        connection.pause_input(False)
sys.exit(holdfast.serve(holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], framing=holdfast.Framing.delimiter(b"\\n")), Numbers(), 1))
"""


def case(lab):
    lab.daemon("user = 65534")
    lab.sh(
        f"cd {lab.tmp}; install -d -o 65534 -m 700 store; mkdir -m 700 private; mkdir copy; cp -rL {NEW.python}/holdfast {NEW.lib}/libholdfast.so.0 copy; chmod -R a+rX copy"
    )
    lab.start(
        "gateway",
        sys.executable,
        "-c",
        GATEWAY,
        lab.store,
        env={"PYTHONPATH": f"{lab.tmp}/copy", "LD_LIBRARY_PATH": f"{lab.tmp}/copy"},
        **USER,
    )
    lab.listening()
    (sock := lab.dial()).sendall(b"1\nno number\n")  # noqa: F841
    if not (rows := until(lambda: lab.json("store", "undelivered", lab.store), 10)):
        raise Untried("there is no undelivered message")
    lab.stop()
    before = b"# A file of root's.\nsetting = 1\n"
    victim = lab.write("private/file", before.decode(), 0o600)
    if subprocess.run(["test", "-e", victim], **USER).returncode == 0:
        raise Untried("the user can reach root's file")
    if not CONTROL:
        subprocess.run(["ln", "-sf", victim, f"{lab.store}/store-0/lease"], check=True, **USER)
    done = lab.cli("store", "settle", lab.store, rows[0]["key"])
    after = open(victim, "rb").read()
    figure = (
        f"`holdfast store settle` exited with {done.returncode}; root's file had {len(before)} bytes, and has {len(after)}"
        + (", changed" if after != before else ", the same")
    )
    if after != before:
        raise Broken(figure)
    return figure


run(case)
