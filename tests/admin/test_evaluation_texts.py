"""`pin-texts` signs only files whose fields are all on its allowlist."""

import pytest

from parallax_walk.admin.evaluation_texts import MAX_FILE_BYTES, read_evaluation_texts
from parallax_walk.errors import ConfigurationError
from tests.admin.consortia import create_consortium, run_command

EXPORTS = {
    "known.csv": "patient_id,text\n12,Confidential\n",
    "unknown.csv": "Fallnummer;text\n12;Confidential\n",
    "empty_column.tsv": "mrn\ttext\n\tConfidential\n",
    "headerless.csv": "12,Confidential\n13,Confidential\n",
    "repeated.csv": "id,id,text\n1,12,Confidential\n",
    "extra_cell.csv": "text\nConfidential,12\n",
    "late.jsonl": '{"text": "Public"}\n{"text": "Confidential", "subject": 12}\n',
    "nested.jsonl": '{"text": {"mrn": 12, "text": "Confidential"}}\n',
    "example.jsonl": '{"prompt": "Confidential", "completion": "No", "mrn": 12}\n',
    "message.jsonl": '{"messages": [{"role": "assistant", "content": "Confidential", "mrn": 1}]}',
    "bundle.json": '{"resourceType": "Bundle", "text": "Confidential"}',
    "table.txt": "mrn|text\n12|Confidential\n",
}


def test_patient_exports_are_neither_signed_nor_quoted(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    authority = create_consortium(tmp_path)
    manifest = authority.load_manifest()
    (tmp_path / "public.csv").write_text("text\nPublic\n")
    for name, content in EXPORTS.items():
        (tmp_path / name).write_text(content)
        with pytest.raises(ConfigurationError, match=name) as error:
            run_command("consortium", "pin-texts", "public.csv", name)
        assert "Confidential" not in str(error.value)
        assert authority.load_manifest() == manifest


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.CSV", '\ufeffID;Text\r\n1;"Fièvre, 39.\r\nToux."\r\n;\r\n'),
        ("a.tsv", 'text\n"Fièvre, 39.\nToux."'),
        ("a.json", '[{"text": " Fièvre, 39.\\r\\nToux."}]'),
        ("a.jsonl", '\n{"id": 1, "text": "Fièvre, 39.\\nToux.", "prompt": null}\n\n'),
    ],
)
def test_formats_give_the_same_text(tmp_path, name, content):
    (tmp_path / name).write_bytes(content.encode())
    assert read_evaluation_texts([tmp_path / name]) == ("Fièvre, 39.\nToux.",)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"text\nFi\xe8vre\n", "not UTF-8"),
        (b"id,text\n1,A\n2,\n", "row 2: text must be"),
        (b"text,prompt,completion\nA,B,C\n", "both text and an example"),
        (b"x" * (MAX_FILE_BYTES + 1), "exceeds"),
    ],
    ids=["encoding", "empty", "ambiguous", "large"],
)
def test_invalid_file_is_refused_with_its_cause(tmp_path, content, message):
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(ConfigurationError, match=message):
        read_evaluation_texts([tmp_path / "a.csv"])
