"""The source must use no SQL that SQLite 3.34, the release of RHEL 9 and Debian 11, lacks."""

import ast
import re
from pathlib import Path

import parallax_walk

NEWER_SYNTAX = re.compile(
    r"ON CONFLICT\s+DO UPDATE|ON CONFLICT[^;]*ON CONFLICT|\bRETURNING\b|DROP COLUMN|\)\s*STRICT\b"
    r"|\bMATERIALIZED\b|->>|(RIGHT|FULL)( OUTER)? JOIN|DISTINCT FROM|PRAGMA table_list"
    r"|SELECT\b[^;]*\b(unixepoch|unhex|octet_length|concat|string_agg|ceil|floor|pow|sqrt|ln)\("
)


def test_no_statement_needs_a_newer_sqlite():
    matches = [
        f"{path.name}:{node.lineno}: {match.group()}"
        for path in Path(parallax_walk.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Constant) and (match := NEWER_SYNTAX.search(str(node.value)))
    ]
    assert matches == []
