"""What the shipped units must tell systemd. tests/qemu/test_systemd.py runs them."""
import configparser
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def settings_of(name: str) -> configparser.SectionProxy:
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(ROOT / "packaging" / name)
    return unit["Service"]


@pytest.mark.parametrize("name", ["gateway.service", "gateway@.service"])
def test_an_oom_kill_of_one_worker_leaves_the_unit_running(name):
    assert settings_of(name).get("OOMPolicy", "stop") == "continue"


def test_a_short_pause_of_the_machine_fires_no_watchdog_of_a_pair():
    limit = settings_of("gateway@.service")["WatchdogSec"]
    number, unit = re.fullmatch(r"(\d+)(ms|s|)", limit).groups()
    assert int(number) / (1000 if unit == "ms" else 1) >= 10


@pytest.mark.parametrize("page", ["CHANGELOG.md", "docs/installing.md"])
def test_advice_to_drop_the_state_directory_names_what_replaces_it(page):
    """Under ProtectSystem=strict, the store would otherwise be read-only."""
    advice = [each for each in re.split(r"\n\n|\n- ", (ROOT / page).read_text())
              if "`StateDirectory=`" in each]
    assert advice
    for setting in ("ExecStartPre", "ReadWritePaths"):
        assert "/var/lib" in settings_of("gateway.service")[setting]
        assert all(f"`{setting}=`" in each for each in advice)
