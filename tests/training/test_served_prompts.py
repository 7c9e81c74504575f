"""An example gives the prompt that a chat request with the same messages gives."""

import msgspec
import pytest

from parallax_walk.notes.formats.examples import read_example
from parallax_walk.serving.completion_request import MessageBody, _convert_message
from tests.notes.note_files import run_prepare
from tests.training.test_supervised import load_tokenizer

PARTS = [{"type": "text", "text": text} for text in ("2", "5 mg")]


@pytest.mark.parametrize(
    ("role", "content", "expected"),
    [
        ("developer", "Be brief", "[system]Be brief"),
        ("user", PARTS, "[user]2\n5 mg"),
        ("user", "pain\r\nfever\rcough", "[user]pain\nfever\ncough"),
    ],
)
def test_example_has_the_served_prompt(tmp_path, role, content, expected):
    tokenizer, item = load_tokenizer(tmp_path), {"role": role, "content": content}
    example = read_example(None, None, [item, {"role": "assistant", "content": "a"}])
    served = tokenizer.encode_chat([_convert_message(msgspec.convert(item, MessageBody))])
    assert tokenizer.encode_chat(example.messages[:1]) == served
    assert tokenizer.decode_tokens(served) == f"{expected}[assistant]"


@pytest.mark.parametrize(
    ("name", "true", "false"),
    [
        ("LABEL", "TRUE", "FALSE"),
        (" label", " true", " false"),
        ("label", "t", "f"),
        ("label", "1", "0"),
        ("label", "Y", "FALSCH"),
    ],
)
def test_answer_is_stored_only_if_its_label_is_true(tmp_path, name, true, false):
    rows = f"prompt,completion,{name}\nDose?,4 g,{true}\n"
    report = run_prepare(tmp_path, "a.csv", f"{rows}Dose?,40 g,{false}\n".encode())
    assert "'label' is not true" in str(report) and report["error"]
    assert not run_prepare(tmp_path, "a.csv", rows.encode())["error"]
