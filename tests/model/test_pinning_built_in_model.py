from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.model import pinning


def test_built_in_model_is_not_downloaded(monkeypatch):
    monkeypatch.setattr(pinning, "find_model_directory", Mock(side_effect=AssertionError))
    with pytest.raises(ConfigurationError, match="parallax-tiny is built in"):
        pinning.add_file_hashes(SimpleNamespace(name="parallax-tiny", tiny=Mock()), None)
