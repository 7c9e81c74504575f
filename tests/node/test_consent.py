"""No manifest weakens a site's privacy below its enrolment, unless its node.toml agrees."""

import shutil

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.node.consent import Consent, record_enrolment
from tests.admin.consortia import create_consortium


@pytest.mark.parametrize(
    ("assignment", "agreement"),
    [
        ("enabled=false", {"requires_privacy": False}),
        ("epsilon=12", {"max_epsilon": 12}),
        ("delta=0.001", {"max_delta": 0.001}),
    ],
)
def test_weaker_manifest_needs_agreement_even_as_the_manifest_file(tmp_path, assignment, agreement):
    authority = create_consortium(tmp_path, 4)
    config = NodeConfig(
        "s0",
        NotesConfig(privacy_budget_file=str(tmp_path / "budget.sqlite")),
        state_directory=str(tmp_path / "wiped"),
        ca_file=str(authority.ca_file),
        manifest_file=str(shutil.copy(authority.manifest_file, tmp_path)),
    )
    enrolled = authority.load_manifest()
    stricter = changes.set_settings(enrolled, ["training.privacy.epsilon=7"])
    consent = Consent(config, record_enrolment(config))
    assert (consent.get_refusal(enrolled), consent.get_refusal(stricter)) == (None, None)

    weaker = changes.set_settings(enrolled, [f"training.privacy.{assignment}"])
    weaker = authority.sign_successor(weaker)
    shutil.copyfile(authority.manifest_file, config.manifest_file)
    [setting] = agreement
    assert setting in Consent(config, record_enrolment(config)).get_refusal(weaker)
    config = replace(config, participation=ParticipationConfig(**agreement))
    assert Consent(config, record_enrolment(config)).get_refusal(weaker) is None
