import pytest

from testing.open_bugs.site import Site


@pytest.fixture
def site(request):
    """Its folder, with every log, is kept only if the test fails."""
    failures, site = request.session.testsfailed, Site()
    print(f"The folder is {site.root}")
    yield site
    site.close(keep_folder=request.session.testsfailed > failures)
