import shutil

import pytest


@pytest.fixture(autouse=True)
def require_spin():
    if not (shutil.which("spin") and shutil.which("cc")):
        pytest.skip("the model check needs Spin and a C compiler: apt-get install spin gcc")
