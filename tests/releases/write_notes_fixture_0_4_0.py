"""Writes the notes of several sites with release 0.4.0. Run it with that release on PYTHONPATH:

    python write_notes_fixture_0_4_0.py OUTPUT.tar.xz

Each site has its exports, the directory `out`, any list of withdrawals, and `expected.json`, which
holds the units that the release itself reads from the result.
"""

import contextlib
import json
import shlex
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow
import pyarrow.parquet
from write_notes_fixture import run_data_command

from parallax_walk.notes.store import NoteStore


def build_spelling_site(name, patient_format, note_format, options=""):
    """Patient 48211 and note 70002 are removed, and note 70003 is retracted."""
    rows = [
        f"{patient_format.format(48210 + index)},{note_format.format(70000 + index)},"
        f"{'entered-in-error' if index == 3 else 'final'},<note {index}>"
        for index in range(8)
    ]
    requests = f"--patient={patient_format.format(48211)} --note-id={note_format.format(70002)}"
    if name.endswith(".parquet"):
        requests = f"--patient={b'48211'.hex()} --note-id={b'70002'.hex()}"
    return {name: ["mrn,note_id,status,text", *rows]}, [
        f"prepare {name} -o out --status-column=status {options}",
        f"remove out {requests} {options}",
    ]


def build_move_site(patient_ids, moved_indices, target_id):
    """Note `index` is of `patient_ids[index]`, until a second export moves it to `target_id`."""
    header = "mrn,note_id,text"
    return {
        "a.csv": [header, *(f"{value},{i},<note {i}>" for i, value in enumerate(patient_ids))],
        "b.csv": [header, *(f"{target_id},{i},<note {i}>" for i in moved_indices)],
    }, ["prepare a.csv -o out --held-out-fraction=0", "prepare b.csv -o out"]


def build_subject_site(build_subject):
    """Patients 1 to 3 each have one FHIR document, and patient 3 is removed."""
    documents = [DOCUMENT | {"id": str(i), "subject": build_subject(i)} for i in (1, 2, 3)]
    patient_id = build_subject(3).get("reference") or build_subject(3)["identifier"]["value"]
    return {"a.ndjson": list(map(json.dumps, documents))}, [
        "prepare a.ndjson -o out --held-out-fraction=0",
        f"remove out --patient={patient_id}",
    ]


HEADER = "PAT,DOC,STATE,EDITED,WARD,BODY"
PREFIX_COUNTS = {"clinic10": 5, "clinic1": 3, "lab0": 5, "lab": 3}
DOCUMENT = {
    "resourceType": "DocumentReference",
    "subject": {"reference": "Patient/1", "identifier": {"value": "48210"}},
    "content": [{"attachment": {"contentType": "text/plain", "data": "YQ=="}}],
}
UNMATCHED_REMOVAL = "remove out --note-id=404"
# The files and the commands of each site.
SITES = {
    "nightly": (
        {
            "history.csv": [
                HEADER,
                *(f"{100 + i % 40},{i},signed,12282026,x,<note {i}>" for i in range(120)),
                "105,200,signed,12282026,x,<note 5>",
                "150,,signed,12282026,x,<fie\u0300vre>",
                "151,,signed,12282026,x,<oede\u0300me>",
            ],
            "night.csv": [
                HEADER,
                "101,1,signed,12292026,x,<amended>",
                "102,2,void,12292026,x,",
                "102,300,unsigned,12292026,x,<draft>",
                *(f"900,{i},signed,12292026,x,<note {i}>" for i in (3, 43, 83)),
            ],
            "removal.csv": [HEADER, "151,,signed,12282026,x,<oede\u0300me>"],
        },
        [
            "prepare history.csv -o out --patient-column=PAT --note-id-column=DOC "
            "--text-column=BODY --status-column=STATE --current-status=signed "
            "--retracted-status=void --draft-status=unsigned --version-column=EDITED "
            "--version-format=%m%d%Y --ignore-other-columns --trust-note-ids "
            "--same-text=other-patient --patient-system=urn:mrn",
            "prepare night.csv -o out",
            "remove out --patient=107 --note-id=8 --note-id=200 --notes=removal.csv",
        ],
    ),
    "two_systems": (
        {
            "ward.csv": ["mrn,note_id,ACTIVE,text", "1,1,Y,<ward>"],
            "radiology.csv": ["patient_id,document_id,DELETED,text", "2,2,N,<radiology>"],
        },
        [
            "prepare ward.csv -o out --status-column=ACTIVE --current-status=Y",
            "prepare radiology.csv -o out --status-column=DELETED --current-status=N "
            "--retracted-status=Y",
        ],
    ),
    "exponent": ({"a.csv": ["mrn,text", "1e+05,<note>"]}, ["prepare a.csv -o out"]),
    "defaults": ({"a.csv": ["mrn,note_id,text", "1,1,<note>"]}, ["prepare a.csv -o out"]),
    "short_binary": (
        {"a.parquet": ["mrn,text", "12,<removed>"]},
        ["prepare a.parquet -o out", "remove out --patient=3132"],
    ),
    "mixed_types": (
        {"a.parquet": ["mrn,text", "12,<binary>"], "b.csv": ["mrn,text", "3122,<text>"]},
        ["prepare a.parquet b.csv -o out"],
    ),
    "mixed_type_ranges": (
        {
            "a.parquet": ["mrn,text", *(f"{i},<binary {i}>" for i in range(100, 120))],
            "b.csv": ["mrn,text", *(f"{i},<text {i}>" for i in range(1, 60))],
        },
        ["prepare a.parquet b.csv -o out"],
    ),
    "removed_binary_range": (
        {"a.parquet": ["mrn,text", *(f"{i},<binary {i}>" for i in range(10, 30))]},
        [
            "prepare a.parquet -o out",
            "remove out " + " ".join(f"--patient={str(i).encode().hex()}" for i in range(10, 30)),
        ],
    ),
    "short_binary_range": (
        {"a.parquet": ["mrn,note_id,text", *(f"{i},{i},<note {i}>" for i in range(1, 41))]},
        ["prepare a.parquet -o out", "remove out --patient=32"],
    ),
    "similar_prefixes": (
        {
            f"{prefix}.csv": ["note_id,text", *(f"{i},<{prefix} {i}>" for i in range(1, count))]
            for prefix, count in PREFIX_COUNTS.items()
        },
        [f"prepare {prefix}.csv -o out --note-id-prefix={prefix}" for prefix in PREFIX_COUNTS]
        + [f"remove out --note-id=3 --note-id-prefix={prefix}" for prefix in ("clinic10", "lab0")],
    ),
    "hl7_times": (
        {
            "a.csv": [
                "mrn,note_id,changed,text",
                *(f"1,{i},20270105120059.{i:03},<old {i}>" for i in (0, 121, 123, 999)),
            ]
        },
        ["prepare a.csv -o out --version-column=changed --version-format=%Y%m%d%H%M%S.%f"],
    ),
    "digit_dates": (
        {"a.csv": ["mrn,note_id,changed,text", "1,1,20270105120000,<old>"]},
        ["prepare a.csv -o out --version-column=changed"],
    ),
    "one_note_merge": (
        {
            "a.csv": ["mrn,note_id,text", "1,1,<misfiled>", "2,2,<kept>"],
            "b.csv": ["mrn,note_id,text", "2,1,<misfiled>"],
        },
        ["prepare a.csv -o out --held-out-fraction=0", "prepare b.csv -o out"],
    ),
    "merge_into_older": build_move_site(["2.00", "2.00", "1.00"], [2], "2.00"),
    "two_note_merge": build_move_site([1, 1, 2], [0, 1], 2),
    "merge_beside_removal": (
        build_move_site([1, 1, 3, 2], [0, 1], 2)[0],
        [
            "prepare a.csv -o out --held-out-fraction=0",
            "prepare b.csv -o out",
            "remove out --patient=3",
        ],
    ),
    "partial_move": build_move_site([1, 1, 1], [0], 2),
    "changed_number": build_move_site([1, 1, 1], [0, 1, 2], 2),
    "short_numbers": (
        {"a.csv": ["mrn,note_id,text", *(f"{i},{i},<note {i}>" for i in range(30, 41))]},
        ["prepare a.csv -o out", "remove out --patient=32 --note-id=33", UNMATCHED_REMOVAL],
    ),
    "guidelines": (
        {"a.csv": ["note_id,text", "1,<guideline>"]},
        ["prepare a.csv -o out --note-id-prefix=guide --patient-column="],
    ),
    "nul_padding": (
        {"a.parquet": ["mrn,text", "48210\0\0\0,<note>"]},
        ["prepare a.parquet -o out"],
    ),
    "unmatched_note_id": (
        {"a.csv": ["mrn,note_id,text", "1,1,<note>"]},
        ["prepare a.csv -o out", UNMATCHED_REMOVAL],
    ),
    "partly_matched_note_ids": (
        {"a.csv": ["mrn,note_id,text", "1,1,<note>"]},
        ["prepare a.csv -o out", "remove out --note-id=1 --note-id=404"],
    ),
    "fhir_ids": build_subject_site(lambda i: {"reference": f"Patient/{i}"}),
    "fhir_identifiers": build_subject_site(lambda i: {"identifier": {"value": f"4821{i}"}}),
    "fhir": ({"a.ndjson": [json.dumps(DOCUMENT)]}, ["prepare a.ndjson -o out"]),
    "fhir_master_identifier": (
        {"a.ndjson": [json.dumps(DOCUMENT | {"masterIdentifier": {"system": "s", "value": "m1"}})]},
        ["prepare a.ndjson -o out"],
    ),
    "remaining_log": (
        {
            "a.csv": ["mrn,note_id,text", "1,1,<first>"],
            "b.csv": ["mrn,note_id,text", "2,2," + "long " * 4000],
            "c.csv": ["mrn,note_id,text", "3,3,<third>"],
            "d.csv": ["mrn,note_id,text", "1,4,<in the log>"],
        },
        ["prepare a.csv -o out --held-out-fraction=0"],
    ),
    "decimal": build_spelling_site("a.csv", "{}.00", "{}.00"),
    "binary": build_spelling_site("a.parquet", "{}", "{}"),
    "prefix": build_spelling_site("a.csv", "{}", "00{}", "--note-id-prefix=lab"),
}


def write_source(path, lines):
    if path.suffix != ".parquet":
        path.write_text("\n".join(lines))
        return
    columns = zip(*(line.split(",") for line in lines), strict=True)
    table = {
        name: pyarrow.array(values, pyarrow.binary() if name in ("mrn", "note_id") else None)
        for name, *values in columns
    }
    pyarrow.parquet.write_table(pyarrow.table(table), path)


def write_remaining_log(directory):
    """Back up before two imports, and leave a third in the write-ahead log of `stopped/out`."""
    for name in "bc":
        shutil.copytree(directory / "out", directory / f"before_{name}/out")
        run_data_command(directory, "prepare", f"{name}.csv", "-o", "out")
    with contextlib.closing(NoteStore(directory / "out")):
        run_data_command(directory, "prepare", "d.csv", "-o", "out")
        shutil.copytree(directory / "out", directory / "stopped/out")


def write_site(directory, sources, commands):
    for name, lines in sources.items():
        write_source(directory / name, lines)
    for command in commands:
        try:
            run_data_command(directory, *shlex.split(command))
        except subprocess.CalledProcessError:
            if not command.endswith("--note-id=404"):
                raise
    if sources is SITES["remaining_log"][0]:
        write_remaining_log(directory)
    store = NoteStore(directory / "out")
    expected = {
        split: [
            [store.read_note(split, index) for index in store.get_note_indices(split, unit)]
            for unit in range(store.count_units(split))
        ]
        for split in ("training", "held_out")
    }
    store.close()
    (directory / "expected.json").write_text(json.dumps(expected, default=str))


if __name__ == "__main__":
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for site_name, site in SITES.items():
            with tempfile.TemporaryDirectory() as temporary_directory:
                write_site(Path(temporary_directory), *site)
                archive.add(temporary_directory, site_name)
