"""A resize within 3 s of a table loss holds back the new connections of every address that has an idle terminal.

Ten terminals are idle. The table is dropped under a running gateway, and resized at once. Another terminal of that address dials.
With CONTROL=1 the resize comes 4 s later. On a busy machine the resize may be too slow, and the case is then not staged.
"""
import time
import kit
import rig


def case(host):
    host.start_daemon()
    host.start_gateway()
    host.listening()
    idle = rig.warm(10)  # noqa: F841
    time.sleep(1)
    host.drop_state()
    lost = time.monotonic()
    time.sleep(4 if kit.CONTROL else 0.3)
    host.configure("max_sessions = 9000\ninput_copy_mib = 16")
    if not host.cli("reload"):
        raise rig.Unstaged("the reload failed")
    began = time.monotonic()
    fate = rig.exchange([rig.Terminal()], 35)[0]
    took = time.monotonic() - began
    if took < 4 and began - lost > 3 and not kit.CONTROL:
        raise rig.Unstaged(f"the resize ended {began - lost:.1f} s after the loss")
    return took < 4, f"the resize ended {began - lost:.1f} s after the loss, and a new terminal's reply was {fate} after {took:.1f} s"


kit.run(case)
