"""BR5. The operator keeps the unit of 0.5.0, and edits it as the changelog says. The gateway must
then come back from a crash. HOW=short only takes the old lines out, as the changelog once said.
CONTROL=1 leaves the unit as it was.
"""
import os
import re
import subprocess
import tempfile
from pathlib import Path
from vm import Broken, CONTROL, HOW, exchange, hold_seconds, listening, run, sh, terminals, write

UNIT = "/etc/systemd/system/gateway.service"


def case():
    old = Path("/packages/old.service").read_text()
    write(UNIT, old)
    hold_seconds(20)
    sh("systemctl daemon-reload; systemctl start gateway")
    listening()
    peers = terminals()
    new = Path("/usr/share/holdfast/gateway.service").read_text()
    added = re.findall(r"(?m)^(?:ExecStartPre|ReadWritePaths|OOMPolicy)=.*\n", new) * (HOW != "short")
    edited = re.sub(r"(?m)^(StateDirectory|RequiresMountsFor)=.*\n", "", old)
    write(UNIT, old if CONTROL else edited.replace("[Service]\n", "[Service]\n" + "".join(added)))
    sh("systemctl daemon-reload; systemctl kill --signal=KILL gateway")
    figures = f"after a crash the terminals are {(result := exchange(peers, 40))}"
    if result != {"answered": len(peers)}:
        raise Broken(figures)
    return figures


with tempfile.TemporaryDirectory() as folder:
    if not os.environ.get("IN_GUEST"):
        write(f"{folder}/old.service", subprocess.check_output(["git", "show", "5c613f5:packaging/gateway.service"], text=True))
    run(case, extra=[f"{folder}/old.service"])
