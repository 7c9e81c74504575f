"""Writes the notes of several sites with release 0.6.0. Run it with that release's Python:

    python write_notes_fixture_0_6_0.py OUTPUT.tar.xz

The layout is that of `write_notes_fixture_0_4_0.py`.
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

from write_notes_fixture_0_4_0 import write_site
from write_notes_fixture_0_5_0 import SITES as EARLIER_SITES
from write_notes_fixture_0_5_0 import encode_document

HEADER = "mrn,note_id,text,state,changed"
PREPARE = "prepare a.csv -o out --held-out-fraction=0"
ROLES = "--status-column=state --version-column=changed"
LINK = {"type": "replaced-by", "other": {"reference": "Patient/2"}}


def build_number_site(number_format):
    """Patient 1234560 is removed."""
    numbers = [number_format.format(1234560 + index) for index in range(4)]
    rows = [f'"{number}","{number}",<note {i}>,final,1' for i, number in enumerate(numbers)]
    return {"a.csv": [HEADER, *rows]}, [f"{PREPARE} {ROLES}", f"remove out --patient={numbers[0]}"]


SITES = {
    **{name: EARLIER_SITES[name] for name in ("unversioned", "keyless", "fhir")},
    "plain_numbers": build_number_site("{}"),
    "grouped_numbers": build_number_site("{:,}"),
    "local_times": (
        {
            "a.csv": [
                HEADER,
                "1,1,<future>,final,2099-12-01 08:00:00",
                "1,2,<past>,final,2026-01-01 08:00:00",
                "1,3,<retracted>,entered-in-error,2026-01-01 08:00:00",
            ]
        },
        [f"{PREPARE} {ROLES}"],
    ),
    "log_without_patients": (
        {
            "a.csv": [
                "note_id,text,state,changed",
                "1,<first>,final,2026-03-01 08:00:00",
                "1,,entered-in-error,2026-03-01 09:00:00",
                "1,<corrected>,final,2026-03-01 10:00:00",
            ]
        },
        [f"{PREPARE} {ROLES} --trust-note-ids"],
    ),
    "unversioned_link": (
        {
            "a.ndjson": [
                *(encode_document(f"d{index}", index, 1) for index in (1, 2)),
                json.dumps({"resourceType": "Patient", "id": "1", "link": [LINK]}),
            ]
        },
        ["prepare a.ndjson -o out --held-out-fraction=0"],
    ),
    "linked_copies": (
        {"a.csv": ["mrn,text", "1,<template>", "2,<template>"]},
        [PREPARE, "link out 1 2"],
    ),
    "unquoted": ({"a.csv": ["mrn,text", '1,"<a>"', '2,"<b>" c']}, [f"{PREPARE} --quoting=none"]),
}

if __name__ == "__main__":
    with tarfile.open(sys.argv[1], "w:xz") as archive, tempfile.TemporaryDirectory() as root:
        os.environ["XDG_STATE_HOME"] = os.environ["PARALLAX_SHARED_STATE_DIRECTORY"] = root
        for site_name, site in SITES.items():
            (directory := Path(root, site_name)).mkdir()
            write_site(directory, *site)
            archive.add(directory, site_name)
