"""What the shipped units must tell systemd. tests/qemu/test_systemd.py runs them."""
import configparser
from pathlib import Path

import pytest

PACKAGING = Path(__file__).parents[2] / "packaging"


@pytest.mark.parametrize("name", ["gateway.service", "gateway@.service"])
def test_an_oom_kill_of_one_worker_leaves_the_unit_running(name):
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(PACKAGING / name)
    assert unit["Service"].get("OOMPolicy", "stop") == "continue"
