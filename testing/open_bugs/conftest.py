import pytest

from .site import Site


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave the triggers out")


def pytest_collection_modifyitems(config, items):
    if config.getoption("control"):
        config.option.runxfail = True
        items[:] = [item for item in items if "trigger" in item.fixturenames]


@pytest.fixture
def trigger(request):
    """Whether to do what sets the bug off. A test must pass without that."""
    return not request.config.getoption("control")


@pytest.fixture
def site(request):
    """Its folder, with every log, is kept only if the test does not end as expected."""
    failures = request.session.testsfailed
    site = Site()
    print(f"The folder is {site.root}")
    yield site
    site.close(keep_folder=request.session.testsfailed > failures)
