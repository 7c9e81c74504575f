"""The entry point: global options and error messages."""

import subprocess
import sys
from importlib import metadata

import pytest

from parallax_walk.cli.app import main
from tests.admin.consortia import create_consortium


@pytest.fixture
def run_main(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def run_arguments(*arguments):
        monkeypatch.setattr(sys, "argv", ["parallax", *arguments])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code, "".join(capsys.readouterr())

    return run_arguments


def test_version_option_prints_the_release(run_main):
    assert run_main("--version") == (0, f"parallax-walk {metadata.version('parallax-walk')}\n")


def test_file_error_names_the_path(run_main, tmp_path):
    (tmp_path / "a.txt").write_text("note")
    result = run_main("data", "prepare", "a.txt", "--output", "a.txt/notes")
    assert result == (1, "error: a.txt/notes: Not a directory\n")


def test_node_takes_a_directory_and_names_the_missing_authority_files(run_main):
    addresses = ("--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0")
    run_main("site", "init", "north", "--directory", "site", *addresses)
    exit_code, output = run_main("node", "site")
    assert exit_code == 1
    assert "site/site.crt; copy ca.crt, manifest.json and certificates/north.crt" in output


def test_node_names_the_setting_of_a_path_that_it_cannot_use(tmp_path):
    create_consortium(tmp_path, 4)
    directory = tmp_path / "sites" / "s0"
    (directory / "node.toml").write_text(
        'site_id = "s0"\n[notes]\ndirectory = "notes"\nprivacy_budget_file = "ca.crt/budget"\n'
    )
    command = [sys.executable, "-c", "from parallax_walk.cli.app import main; main()"]
    result = subprocess.run([*command, "node", directory], capture_output=True, text=True)
    assert (result.returncode, "notes.privacy_budget_file" in result.stderr) == (1, True)
