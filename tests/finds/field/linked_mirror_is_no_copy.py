"""`hardlink` joins the equal files of a stopped store and its mirror. After three more starts
one copy's logs are damaged, which the mirror must undo, unless the operator has been told that
there is none.
"""
from till import Till
from rig import CONTROL, run


def case(lab):
    till = Till(lab)
    till.start()
    till.pay(2)
    lab.stop()
    if not CONTROL:
        lab.sh(f"hardlink --ignore-time {lab.store}")
    for _ in range(3):
        if not till.start():
            return "a store that shares its files with its mirror is refused"
        till.pay(2.5)
        lab.kill()
    if lab.cli("store", "verify", lab.store).returncode:
        return "`holdfast store verify` found fault with it"
    for log in 0, 1:
        with open(f"{lab.store}/store-0/log-{log}", "r+b") as f:
            f.seek(4096)
            f.write(b"\xff" * 40960)
    till.start()
    till.pay(0)
    return till.settle("`holdfast store verify` called it sound, and after the damage, ")


run(case)
