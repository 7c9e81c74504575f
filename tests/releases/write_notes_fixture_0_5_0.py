"""Writes the notes of several sites with release 0.5.0. Run it with that release's Python:

    python write_notes_fixture_0_5_0.py OUTPUT.tar.xz

The layout is that of `write_notes_fixture_0_4_0.py`. A site whose name starts with `upgraded_` was
created by release 0.4.0.
"""

import base64
import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

from write_notes_fixture_0_4_0 import HEADER, build_move_site, write_site
from write_notes_fixture_0_4_0 import SITES as EARLIER_SITES


def encode_document(document_id, patient_id, day, **fields):
    data = base64.b64encode(f"<{document_id} day {day}>".encode()).decode()
    document = {
        "resourceType": "DocumentReference",
        "id": document_id,
        "subject": {"reference": f"Patient/{patient_id}"},
        "meta": {"lastUpdated": f"2026-03-0{day}T10:00:00Z", "versionId": str(day)},
        "content": [{"attachment": {"contentType": "text/plain", "data": data}}],
    }
    return json.dumps(document | fields)


def encode_patient(patient_id, **fields):
    identifier = [{"system": "urn:mrn", "value": f"M{patient_id}"}]
    return json.dumps(
        {"resourceType": "Patient", "id": str(patient_id), "identifier": identifier} | fields
    )


def encode_deletion(document_id):
    request = {"method": "DELETE", "url": f"DocumentReference/{document_id}"}
    return json.dumps({"resourceType": "Bundle", "entry": [{"request": request}]})


KEYED, LINK = "mrn,note_id,text", {"type": "replaced-by", "other": {"reference": "Patient/7"}}
SITES = {
    "nightly": EARLIER_SITES["nightly"],
    "two_systems": EARLIER_SITES["two_systems"],
    "one_note_merge": EARLIER_SITES["one_note_merge"],
    "partly_matched_note_ids": EARLIER_SITES["partly_matched_note_ids"],
    "changed_number": build_move_site([1, 1, 1], [0, 1, 2], 2),
    # Two misfiled notes merge patients 1 and 2, and patient 1 then gets a note.
    "wrong_merge": (
        {
            "a.csv": [KEYED, "1,1,<misfiled 1>", "1,2,<misfiled 2>", "2,3,<of 2>"],
            "b.csv": [KEYED, "2,1,<misfiled 1>", "2,2,<misfiled 2>"],
            "c.csv": [KEYED, "1,4,<of 1>"],
        },
        [f"prepare {name}.csv -o out --held-out-fraction=0" for name in "abc"],
    ),
    "misfiled": (
        {
            "a.csv": [f"{KEYED},changed", "1,1,<a>,1", "1,2,<b>,1", "2,3,<c>,1"],
            "b.csv": [f"{KEYED},changed", "2,1,<a>,2"],
        },
        [f"prepare {n}.csv -o out --held-out-fraction=0 --version-column=changed" for n in "ab"],
    ),
    "merged_splits": (
        {
            "a.csv": [KEYED, *(f"{i % 40},{i},<note {i}>" for i in range(120))],
            "b.csv": [KEYED, *(f"{i % 20 + 500 * (i % 2)},{i},<note {i}>" for i in range(120))],
        },
        [f"prepare {name}.csv -o out --held-out-fraction=0.5" for name in "ab"],
    ),
    "unversioned": (
        {
            "a.csv": [f"{KEYED},state", *(f"1,{i},<note {i}>,final" for i in range(3))],
            "b.csv": [f"{KEYED},state", "1,0,<amended>,final", "1,1,,entered-in-error"],
        },
        [f"prepare {name}.csv -o out --status-column=state" for name in "ab"],
    ),
    "keyless": (
        {
            "a.csv": ["mrn,text,state", *(f"{i % 4},<note {i}>,final" for i in range(12))],
            "b.csv": ["mrn,text,state", "1,<note 1>,entered-in-error"],
            "removal.csv": ["mrn,text,state", "2,<note 2>,final"],
        },
        [
            *(f"prepare {name}.csv -o out --status-column=state" for name in "ab"),
            "remove out --patient=3 --notes=removal.csv",
        ],
    ),
    # The list of the directory `other` shows that patient 9 has a note of the removed patient 1.
    "suspended": (
        {"a.csv": [KEYED, "9,1,<a>", "9,8,<x>", "2,3,<c>"], "b.csv": [KEYED, "1,1,<a>", "1,2,<b>"]},
        [
            "prepare a.csv -o out --held-out-fraction=0",
            "prepare b.csv -o other --no-previous",
            "remove other --patient=1",
            "erase out",
        ],
    ),
    "fhir": (
        {
            "a.ndjson": [
                *map(encode_patient, range(8)),
                *(encode_document(f"d{i}", i, 1) for i in range(8)),
            ],
            "b.ndjson": [
                *map(encode_patient, (0, 1, 2, 7)),
                encode_patient(6, link=[LINK]),
                encode_document("d0", 0, 2),
                encode_document("d1", 1, 2, status="entered-in-error"),
                encode_document("d2", 2, 2, securityLabel=[{"coding": [{"code": "R"}]}]),
                encode_deletion("d3"),
            ],
        },
        [
            "prepare a.ndjson -o out --patient-system=urn:mrn --held-out-fraction=0",
            "prepare b.ndjson -o out",
            "remove out --patient=M4",
        ],
    ),
    "instructions": (
        {
            "a.csv": ["mrn,instruction,input,output", *(f"{i},Code?,<{i}>,J45" for i in range(3))],
            "removal.csv": ["mrn,instruction,input,output", "0,Code?,<0>,J45"],
        },
        [
            "prepare a.csv -o out --prompt-column=instruction --completion-column=output "
            "--ignore-other-columns",
            "remove out --notes=removal.csv",
        ],
    ),
    "renamed_column": (
        {"a.csv": ["mrn,note_id,a", "1,1,<a>"], "b.csv": ["mrn,note_id,b", "1,2,<b>"]},
        [f"prepare {name}.csv -o out --text-column={name}" for name in "ab"],
    ),
    "upgraded_nightly": (
        {"january.csv": [HEADER, "101,1,signed,01052027,x,<January>"]},
        ["prepare january.csv -o out", "remove out --patient=110"],
    ),
    "upgraded_decimal": ({}, ["prepare a.csv -o out"]),
    "upgraded_short_binary_range": ({}, ["prepare a.parquet -o out --earlier-id-type=binary"]),
}

if __name__ == "__main__":
    with tarfile.open(sys.argv[1], "w:xz") as archive, tempfile.TemporaryDirectory() as root:
        os.environ["XDG_STATE_HOME"] = root
        with tarfile.open(Path(__file__).with_name("notes_0_4_0.tar.xz")) as earlier_archive:
            earlier_archive.extractall(Path(root, "upgraded"), filter="data")
        for site_name, site in SITES.items():
            directory = Path(root, site_name.replace("upgraded_", "upgraded/"))
            directory.mkdir(exist_ok=True)
            write_site(directory, *site)
            archive.add(directory, site_name)
