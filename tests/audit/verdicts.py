"""What the short trials assert."""
import warnings

import pytest

from audit.habits import NO_MULTIPATH
from audit.waits import LONG_WAIT


def new_findings(checker):
    return {name: cases for name, cases in checker.findings.items() if name != LONG_WAIT}


def assert_no_finding(checker):
    """Open bugs cause a long wait now and then, so that alone is an expected failure."""
    if checker.lacks_multipath:
        warnings.warn(NO_MULTIPATH)
    assert not new_findings(checker)
    if checker.findings:
        pytest.xfail(checker.summary())
    assert not checker.findings  # With --runxfail, that call returns.
