"""The manual's statement for saving a snapshot, against a predecessor's late COMMIT."""
import re
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from postgres import BIN, Postgres

MANUAL = (Path(__file__).resolve().parents[2] / "docs/integrating.md").read_text()


@pytest.mark.parametrize("loaded", [0, 1], ids=["new session", "stored session"])
def test_only_one_of_two_processes_saves_on_top_of_a_row(rig, loaded):
    statement, = re.findall(r"^```sql\n(.*?)^```$", MANUAL, re.M | re.S)
    postgres = Postgres(rig)
    postgres.sql("CREATE TABLE sessions (id bigint PRIMARY KEY, version bigint, snapshot bytea)")
    if loaded:
        postgres.sql("INSERT INTO sessions VALUES (7, 1, '')")

    def save(version):
        psql = rig.spawn(BIN / "psql", "-XAt", "-d", postgres.conninfo, stdin=subprocess.PIPE,
                         bufsize=0)
        psql.popen.stdin.write(f"PREPARE save (bigint, bigint, bigint, bytea) AS {statement};"
                               f"BEGIN; EXECUTE save (7, {loaded}, {version}, '');\n".encode())
        return psql

    predecessor = save(2)
    wait_until(lambda: "INSERT 0 1" in predecessor.output(), "the predecessor's statement")
    successor = save(100)
    postgres.wait_for_stalled_batch()
    predecessor.popen.stdin.write(b"COMMIT;\n")
    wait_until(lambda: "INSERT 0 0" in successor.output(), "the successor's refusal")
    assert postgres.sql("SELECT version FROM sessions") == ["2"]
