"""The analyst's commands with only the modules and dependencies of client/pyproject.toml."""

import json
import os
import runpy
import shutil
import subprocess
import sys
import tomllib
from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement

from parallax_walk.config.keys import encode_certificate
from tests.serving.fakes import CA_CERTIFICATE

ROOT = Path(__file__).parents[2]


def link_distribution(requirement, directory):
    distribution = metadata.distribution(requirement.name)
    for name in {file.parts[0] for file in distribution.files} - {"..", "__pycache__"}:
        if not (directory / name).exists():
            (directory / name).symlink_to(distribution.locate_file(name))
    for dependency in map(Requirement, distribution.requires or ()):
        if dependency.marker is None or dependency.marker.evaluate({"extra": ""}):
            link_distribution(dependency, directory)


def test_analyst_commands_work_and_others_name_the_distribution(start_server, tmp_path):
    project = tomllib.loads((ROOT / "client" / "pyproject.toml").read_text())["project"]
    library_directory = tmp_path / "lib"
    files = runpy.run_path(ROOT / "client" / "modules.py")["list_client_files"]()
    assert len(files) < 40
    for source, name in files.items():
        (library_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, library_directory / name)
    for requirement in project["dependencies"]:
        link_distribution(Requirement(requirement), library_directory)
    module, function = project["scripts"]["parallax"].split(":")
    code = f"import sys; sys.path.append('lib'); import {module}; {module}.{function}()"
    environment = os.environ | {"PARALLAX_URL": start_server().url}

    def run_command(*arguments):
        command = [sys.executable, "-I", "-S", "-c", code, *arguments, "--json"]
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True
        )
        assert result.stderr == ""
        return json.loads(result.stdout)

    assert run_command("query", "text")["text"] == "10:text"
    assert run_command("status")["site_id"] == "s000"
    assert [version["step"] for version in run_command("versions")] == [10]
    directory = run_command("export")["directory"]
    assert (tmp_path / directory / "adapter_model.safetensors").is_file()
    (tmp_path / "ca.crt").write_bytes(encode_certificate(CA_CERTIFICATE))
    assert run_command("verify", directory)["step"] == 10
    assert "need parallax-walk: run `pip install .`" in run_command("node")["error"]
