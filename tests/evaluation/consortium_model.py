"""The shipped plan, noise and verdict, on sites whose true losses a test sets."""

from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.versions.planning import plan_evaluation
from parallax_walk.engine.versions.review import get_review, is_damage_lasting
from parallax_walk.engine.versions.verdict import judge_version
from parallax_walk.evaluation.private_release import (
    release_comparison,
    release_mean,
    restrict_to_example_share,
    select_release,
)
from parallax_walk.protocol.versions import (
    AbstentionCause,
    Comparison,
    Estimate,
    EvaluationReport,
    Measurement,
    Version,
)
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.training.privacy.accountant import RenyiFilter, create_filter


class CachedFilter(RenyiFilter):
    find_noise_multiplier = lru_cache(maxsize=4096)(RenyiFilter.find_noise_multiplier)


ACCOUNTANT = CachedFilter(*create_filter(8.0, 1e-7))
NOTE_DEVIATION, CHANGE_DEVIATION = 0.8, 0.1


@lru_cache
def select_site_release(plan, unit_count, **spent_costs):
    unit_counts = {"training": 9 * unit_count, "held_out": unit_count}
    return select_release(plan, ACCOUNTANT, spent_costs, unit_counts, 128)


@lru_cache
def create_manifest():
    return Simulation(draw_schedule(0, 7)).manifest


class ConsortiumModel:
    """`losses[step]` has each site's true loss. A change of d is at a distance of d squared."""

    def __init__(
        self,
        site_count=7,
        unit_count=200,
        is_private=False,
        has_examples=False,
        base_loss=5.0,
        seed=0,
    ):
        manifest = create_manifest()
        self.manifest = replace(
            manifest,
            sites=tuple(replace(manifest.sites[0], site_id=f"s{i}") for i in range(site_count)),
            training=replace(manifest.training, privacy=PrivacySettings(enabled=is_private)),
        )
        self.record = manifest.genesis
        self.unit_counts = np.broadcast_to(unit_count, site_count).tolist()
        # The share of examples, at all sites or at each. A change stands for a data command.
        self.has_examples = has_examples
        # By site: the true share of examples at its last release, and the released estimate.
        self.example_releases = {}
        self.losses = {0: np.broadcast_to(base_loss, site_count)}
        self.spent_costs = [{"training": 0.0, "held_out": 0.0} for _ in range(site_count)]
        # The share of a site's units that bear all of its change.
        self.changed_share = 1.0
        self.published = []
        self.random = np.random.default_rng(seed)

    @property
    def review(self):
        return self.record.review

    @property
    def is_paused(self):
        return is_damage_lasting(self.manifest, self.record)

    def judge(self, losses, step=None, repetition=0.0, repetitive_shares=None):
        """Return the cause of the hold, or None."""
        step, site_count = step or max(self.losses) + 1, len(self.unit_counts)
        self.losses[step] = np.broadcast_to(losses, site_count)
        record = self.record.replace_fields(step=step, staged=Version(step, b"%d" % step, 0))
        plan = plan_evaluation(self.manifest, record)
        review = get_review(self.manifest, record)
        baseline, verified = review.baseline, review.verified or review.baseline
        baseline_step, distance = baseline.step if baseline else 0, None
        if plan.measures_distance:
            changes = self.losses[step] - self.losses[verified.step if verified else 0]
            distance = 0.0 if np.any(self.has_examples) else float(np.mean(changes**2))
        reports = []
        for site in self.random.permutation(site_count)[: plan.evaluator_count].tolist():
            comparison, cause, example_share = None, None, None
            if plan.measures_loss and (distance is None or distance > plan.max_free_distance):
                comparison = self.compare_at_site(plan, site, step, baseline_step)
                cause = None if comparison else AbstentionCause.TOO_FEW_UNITS
                example_share = comparison and comparison.example_share
            elif plan.is_plain_text:
                example_share = self.release_example_share(plan, site)
                cause = None if example_share else AbstentionCause.TOO_FEW_UNITS
            if example_share:
                self.example_releases[site] = (self.get_example_share(site), example_share)
            if repetitive_shares:
                share = Estimate(repetitive_shares[site], 0.02)
                comparison = replace(comparison, repetitive_share=share)
            measurement = Measurement(comparison, cause, distance, repetition, example_share)
            reports.append(EvaluationReport(site, baseline_step, measurement))
        review, published = judge_version(self.manifest, record, reports)
        self.record = record.replace_fields(review=review, published=published or record.published)
        self.published += filter(None, [published])
        return None if published else review.held[-1].cause

    def get_example_share(self, site):
        return float(self.has_examples[site] if np.ndim(self.has_examples) else self.has_examples)

    def release_example_share(self, plan, site):
        share = self.get_example_share(site)
        released_share, estimate = self.example_releases.get(site, (None, None))
        if released_share == share:
            return estimate
        release = select_site_release(plan, self.unit_counts[site], **self.spent_costs[site])
        if release is None:
            return None
        release = restrict_to_example_share(release)
        self.charge_release(site, release)
        column = np.full(release.sample_size, share)
        return release_mean(release, "example_share", column, self.random.normal())

    def charge_release(self, site, release):
        split, multiplier, rate = release.mechanism
        self.spent_costs[site][split] += ACCOUNTANT.compute_cost(rate, multiplier)

    def compare_at_site(self, plan, site, step, baseline_step):
        unit_count, release = self.unit_counts[site], None
        if self.manifest.training.privacy.enabled and not self.manifest.evaluation_texts:
            release = select_site_release(plan, unit_count, **self.spent_costs[site])
            if release is None:
                return None
            unit_count = release.sample_size
            self.charge_release(site, release)
        loss = self.losses[step][site]
        distributions = {
            "loss": (loss, min(NOTE_DEVIATION, loss / 3)),
            "change": (loss - self.losses[baseline_step][site], CHANGE_DEVIATION),
            "base_loss": (self.losses[0][site], NOTE_DEVIATION),
            "example_share": (self.get_example_share(site), 0.0),
            "scored_share": (1.0, 0.0),
        }
        if plan.measures_best_change:
            best_loss = self.losses[get_review(self.manifest, self.record).best.step][site]
            distributions["best_change"] = (loss - best_loss, CHANGE_DEVIATION)
        columns = {k: self.random.normal(*v, unit_count) for k, v in distributions.items()}
        if self.changed_share < 1:
            is_changed = self.random.random(unit_count) < self.changed_share
            columns["change"] *= is_changed / self.changed_share
        if release is not None:
            noise = self.random.normal(size=len(release.statistics)).tolist()
            return release_comparison(release, columns, noise)
        estimates = {
            name: Estimate(float(item.mean()), float(item.std(ddof=1) / unit_count**0.5))
            for name, item in columns.items()
            if not name.endswith("share") and (name != "base_loss" or plan.measures_base_loss)
        }
        accuracy = Estimate(0.9, 0.02) if self.has_examples else None
        return Comparison(**estimates, accuracy=accuracy, unit_count=unit_count)

    def compute_max_excess(self):
        """Return the most by which a published version was above the best one before it."""
        losses = [self.losses[step].mean() for step in (0, *(v.step for v in self.published))]
        return max(losses - np.minimum.accumulate(losses))

    def compute_coverage(self):
        """Return the share of reported losses that are within two errors of the true loss."""
        return np.mean(
            [
                abs(item.held_out_loss - self.losses[item.step].mean()) <= 2 * item.loss_error
                for item in self.published
                if item.held_out_loss is not None
            ]
        )
