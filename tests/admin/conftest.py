import shutil

import pytest

from parallax_walk.admin.authority import Authority
from tests.admin.consortia import create_consortium


@pytest.fixture
def authorities(tmp_path):
    authority = create_consortium(tmp_path)
    return authority, Authority(shutil.copytree(authority.directory, tmp_path / "copy"))
