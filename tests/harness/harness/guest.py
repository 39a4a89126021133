"""What pytest does differently in a virtual machine. tests/qemu/test.service loads it."""
import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--guests", type=int, default=1, help="deal the cases out to this many guests")
    parser.addoption("--guest", type=int, default=1, help="which of those this is, from 1")


def pytest_configure(config: pytest.Config) -> None:
    if not 1 <= config.option.guest <= config.option.guests:
        raise pytest.UsageError("--guest must be between 1 and --guests")
    config.pluginmanager.register(PromptFailures(config))


@pytest.hookimpl(trylast=True)  # After every option that selects cases.
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    items[:] = items[config.option.guest - 1::config.option.guests]


class PromptFailures:
    """Prints a failure when it happens, since a guest that times out never gets to the summary."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed:
            writer = self._config.get_terminal_writer()
            writer.line(f"\n{report.nodeid} failed in its {report.when}:\n{report.longreprtext}")
            for title, text in report.sections:
                writer.line(f"--- {title}\n{text}")
            writer.flush()
