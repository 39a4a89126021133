"""The manual's statements for saving a snapshot, against a predecessor's late COMMIT."""
import re
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from postgres import BIN, Postgres

MANUAL = (Path(__file__).resolve().parents[2] / "docs/integrating.md").read_text()


@pytest.mark.parametrize("loaded, deletes", [(0, False), (1, False), (1, True)],
                         ids=["new session", "stored session", "deleted session"])
def test_only_one_of_two_processes_saves_on_top_of_a_row(rig, loaded, deletes):
    block, = re.findall(r"^```sql\n(.*?)^```$", MANUAL, re.M | re.S)
    insert, update = block.strip().removesuffix(";").split(";")
    statement = update if loaded else insert
    postgres = Postgres(rig)
    postgres.sql("CREATE TABLE sessions (id bigint PRIMARY KEY, version bigint, snapshot bytea)")
    if loaded:
        postgres.sql("INSERT INTO sessions VALUES (7, 1, '')")

    def begin(command):
        psql = rig.spawn(BIN / "psql", "-XAt", "-d", postgres.conninfo, stdin=subprocess.PIPE,
                         bufsize=0)
        psql.popen.stdin.write(f"PREPARE save (bigint, bigint, bigint, bytea) AS {statement};"
                               f"BEGIN; {command};\n".encode())
        return psql

    def rows_changed(psql):
        return int(wait_until(lambda: re.search(r"^[A-Z]+ (?:0 )?(\d)\n", psql.output(), re.M),
                              "the statement's result")[1])

    predecessor = begin("DELETE FROM sessions" if deletes else f"EXECUTE save (7, {loaded}, 2, '')")
    assert rows_changed(predecessor) == 1
    successor = begin(f"EXECUTE save (7, {loaded}, 100, '')")
    postgres.wait_for_stalled_batch()
    predecessor.popen.stdin.write(b"COMMIT;\n")
    assert rows_changed(successor) == 0
    assert postgres.sql("SELECT version FROM sessions") == ([] if deletes else ["2"])
