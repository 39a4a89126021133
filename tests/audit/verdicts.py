"""What the short trials assert."""
import pytest

from audit.open_bugs import OPEN_BUGS


def new_findings(checker):
    return {name: cases for name, cases in checker.findings.items() if name not in OPEN_BUGS}


def assert_no_finding(checker):
    """One that an open bug causes now and then is an expected failure."""
    assert not new_findings(checker)
    if checker.findings:
        pytest.xfail(checker.summary())
