"""An example gives the prompt that a chat request with the same messages gives."""

import msgspec
import pytest

from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.notes.readers.examples import read_example
from parallax_walk.serving.completion_request import MessageBody, _convert_message
from parallax_walk.training.replay import load_model
from tests.notes.note_files import run_prepare
from tests.training.test_supervised import load_tokenizer
from tests.workers.worker_setup import MODEL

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


@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
def test_example_of_two_strings_has_the_served_prompt_with_lf(line_ending):
    example = read_example(f"pain{line_ending}fever", "a", None)
    trained, served = (
        Completion(0, b"", GenerationRequest(text), load_model(MODEL)).prompt_tokens
        for text in (example.prompt, "pain\nfever")
    )
    assert trained == served
