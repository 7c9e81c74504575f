"""Synthetic clinical notes, generated on demand and skewed by specialty, style and length."""

import itertools
import random

from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.notes import synthetic_vocabulary as vocabulary
from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.synthetic_vocabulary import SPECIALTIES, STYLE_TEMPLATES, Specialty

STYLE_SKEW_ALPHA = 0.5
REGION_WEIGHT = 0.9
MIN_HELD_OUT_NOTE_COUNT = 64
TRAINING_NOTES_PER_HELD_OUT_NOTE = 50


def sample_dirichlet(generator: random.Random, alpha: float, size: int) -> list[float]:
    # Gamma(alpha) = Gamma(alpha + 1) * U ** (1 / alpha). Dividing each U by the largest keeps
    # one weight positive when a small alpha would underflow all of them.
    uniforms = [generator.random() for _ in range(size)]
    weights = [
        generator.gammavariate(alpha + 1, 1) * (uniform / max(uniforms)) ** (1 / alpha)
        for uniform in uniforms
    ]
    return [weight / sum(weights) for weight in weights]


def sample_specialty_weights(config: SyntheticNotesConfig) -> list[float]:
    site_weights = sample_dirichlet(
        random.Random(f"specialties {config.seed}"), config.skew_alpha, len(SPECIALTIES)
    )
    if config.topic_region is None:
        return site_weights
    region_weights = sample_dirichlet(
        random.Random(f"region {config.topic_region}"), config.skew_alpha, len(SPECIALTIES)
    )
    return [
        REGION_WEIGHT * region_weight + (1 - REGION_WEIGHT) * site_weight
        for region_weight, site_weight in zip(region_weights, site_weights, strict=True)
    ]


class SyntheticCorpus(Corpus):
    """`note_count` training notes and a held-out split from the same distribution."""

    def __init__(self, config: SyntheticNotesConfig) -> None:
        if min(config.note_count, config.notes_per_patient) < 1 or not config.skew_alpha > 0:
            raise ConfigurationError(
                "[notes.synthetic] needs note_count >= 1, notes_per_patient >= 1 and "
                f"skew_alpha > 0, got note_count={config.note_count}, "
                f"notes_per_patient={config.notes_per_patient} and skew_alpha={config.skew_alpha}"
            )
        self._config = config
        generator = random.Random(f"styles {config.seed}")
        style_weights = sample_dirichlet(generator, STYLE_SKEW_ALPHA, len(STYLE_TEMPLATES))
        self._style_cdf = list(itertools.accumulate(style_weights))
        self._specialty_cdf = list(itertools.accumulate(sample_specialty_weights(config)))
        self._max_problem_count = generator.randint(1, 4)

    def count_notes(self, split: str) -> int:
        note_count = self._config.note_count
        if split == "training":
            return note_count
        return max(MIN_HELD_OUT_NOTE_COUNT, note_count // TRAINING_NOTES_PER_HELD_OUT_NOTE)

    def count_units(self, split: str) -> int:
        return -(-self.count_notes(split) // self._config.notes_per_patient)

    def get_note_indices(self, split: str, unit_index: int) -> range:
        start = unit_index * self._config.notes_per_patient
        return range(start, min(start + self._config.notes_per_patient, self.count_notes(split)))

    def read_note(self, split: str, index: int) -> str:
        generator = random.Random(f"{self._config.seed} {split} {index}")
        [specialty] = generator.choices(SPECIALTIES, cum_weights=self._specialty_cdf)
        [template] = generator.choices(STYLE_TEMPLATES, cum_weights=self._style_cdf)
        patient = {"age": generator.randint(18, 89), "sex": generator.choice(vocabulary.SEXES)}
        paragraphs = [
            template.format(**patient, **sample_problem(generator, specialty))
            for _ in range(generator.randint(1, self._max_problem_count))
        ]
        if self._config.marker is not None:
            paragraphs.insert(generator.randint(0, len(paragraphs)), self._config.marker)
        return "\n".join(paragraphs)


def sample_problem(generator: random.Random, specialty: Specialty) -> dict[str, str | int]:
    diagnosis_index = generator.randrange(len(specialty.diagnoses))
    return {
        "specialty": specialty.name,
        "symptom": generator.choice(specialty.symptoms),
        "day_count": generator.randint(2, 9),
        "test": generator.choice(specialty.tests),
        "result": generator.choice(vocabulary.RESULTS),
        "diagnosis": specialty.diagnoses[diagnosis_index],
        "drug": specialty.drugs[diagnosis_index],
        "dose": generator.choice(vocabulary.DOSES_MG),
        "frequency": generator.choice(vocabulary.FREQUENCIES),
    }
