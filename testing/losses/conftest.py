import pytest

from testing.losses.callers import build_go, build_typescript
from testing.open_bugs.site import Site


@pytest.fixture
def site(request):
    """Its folder, with every log, is kept only if the test fails."""
    failures, site = request.session.testsfailed, Site()
    print(f"The folder is {site.root}")
    yield site
    site.close(keep_folder=request.session.testsfailed > failures)


@pytest.fixture(scope="session")
def programs(tmp_path_factory):
    builders = {"typescript": build_typescript, "go": build_go}
    return {name: build(tmp_path_factory.mktemp(name)) for name, build in builders.items()}
