"""The engine's Evaluator. It runs in the inference worker, so it never occupies the trainer."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ConfigurationError, ParallaxError, WorkerError
from parallax_walk.evaluation.repetition import SAMPLE_COUNT, SAMPLE_TOKEN_COUNT, measure_repetition
from parallax_walk.evaluation.types import EvaluationTask, MeasurementRequest
from parallax_walk.inference.types import EVALUATION_CLIENT_ID, GenerationRequest
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.consent import Consent
from parallax_walk.node.scheduler import Scheduler, convert_error
from parallax_walk.notes.note import decode_note
from parallax_walk.protocol.versions import MAX_LOSS, AbstentionCause, Measurement
from parallax_walk.waiting import wait_until
from parallax_walk.workers.inference_client import InferenceClient

# Scoring notes should take half of walk.publish_interval_s, less the time for everything else,
# and an eighth of a short interval.
MAX_INTERVAL_SHARE, OVERHEAD_S, MIN_INTERVAL_SHARE = 0.5, 5.0, 0.125
# The time for running members to send a restored or new site its spending and its enrolment.
REPLY_TIMEOUT_S = 10.0


class ChargedReport(NamedTuple):
    """A private comparison, which is reused if its version is evaluated again."""

    key: object
    measurement: Measurement
    # `BudgetBackup.restore_count` before the charge.
    restore_count: int


class WorkerEvaluator:
    def __init__(
        self, client: InferenceClient, scheduler: Scheduler, consent: Consent, backup: BudgetBackup
    ) -> None:
        self._backup = backup
        self._consent = consent
        self._client = client
        self._scheduler = scheduler
        self._task: asyncio.Task[None] | None = None
        # The samples of the last reference, by its hash or by its base model.
        self._reference_samples: dict[bytes | str, list[str]] = {}
        self._prompt = ""
        self._charged_report: ChargedReport | None = None
        self._has_reply_timeout = False

    def start_evaluation(
        self,
        manifest: Manifest,
        task: EvaluationTask,
        callback: Callable[[Measurement | ParallaxError], None],
    ) -> None:
        async def run_evaluation() -> None:
            result: Measurement | ParallaxError
            try:
                result = await self._measure_version(manifest, task)
            except Exception as error:
                result = convert_error(error)
            self._scheduler.invoke_callback(callback, result)

        self.cancel_evaluation()
        self._task = asyncio.create_task(run_evaluation())

    def get_worker_error(self) -> str | None:
        return self._client.get_error()

    def cancel_evaluation(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _measure_version(self, manifest: Manifest, task: EvaluationTask) -> Measurement:
        if self._consent.has_notes and not manifest.evaluation_texts:
            await self._wait_for_replies()
        request, sampling_error = self._create_request(manifest, task), None
        key = (task.step, request.list_scored_hashes(), request.settings, request.pinned_texts)
        report = self._charged_report
        if report and (report.key, report.restore_count) == (key, self._backup.restore_count):
            return await self._confirm_release(report.measurement, report.restore_count)
        if task.plan.measures_distance:
            texts = await self._draw_reference_samples(task, task.verified)
            request = replace(request, generated_texts=tuple(texts))
        elif not manifest.training.privacy.enabled:
            try:
                repetition, string = await self._measure_repetition(manifest, task)
                request = replace(request, repetition=repetition, repeated_string=string)
            except WorkerError as error:
                sampling_error = error
        weights = [task.version, *filter(None, [task.baseline, task.verified, task.best])]
        is_private = manifest.training.privacy.enabled and not request.pinned_texts
        if is_private and request.abstention_cause is None:
            # The worker also serves analysts, so it must not meet a budget file that hangs.
            budget_error = await self._announce_spending(self._backup.restore_count)
            if self._backup.get_refusal():
                cause = AbstentionCause.SPENDING_UNKNOWN
                if self._backup.storage_error:
                    cause = AbstentionCause.UNREADABLE
                request = replace(request, abstention_cause=cause)
            elif budget_error:
                # A comparison could not leave the site now, and a restart would discard it.
                raise budget_error
        if (training := self._backup.manifest.training).privacy != manifest.training.privacy:
            # The privacy settings changed during a wait above, and nothing is charged yet.
            return await self._measure_version(replace(manifest, training=training), task)
        if request.abstention_cause is None:
            # The budget files may have shown a stricter guarantee during a wait above.
            request = replace(request, abstention_cause=self._find_abstention_cause(manifest))
        restore_count = self._backup.restore_count
        measurement = await self._client.measure_version(weights, request)
        if measurement.abstention_cause == AbstentionCause.UNREADABLE:
            self._backup.request_write_test()
        # Weights whose logits overflow cannot be sampled, and their loss is the evidence.
        comparison = measurement.comparison
        if is_private and (comparison or measurement.example_share):
            if comparison:
                self._charged_report = ChargedReport(key, measurement, restore_count)
            return await self._confirm_release(measurement, restore_count)
        if sampling_error is not None and not (comparison and comparison.loss.value >= MAX_LOSS):
            raise sampling_error
        return measurement

    async def _wait_for_replies(self) -> None:
        """An abstention is final for its verdict. An absent member delays only one evaluation."""

        def is_awaiting_replies() -> bool:
            return self._consent.is_awaiting_replies or self._backup.is_awaiting_replies

        if not self._has_reply_timeout:
            with suppress(TimeoutError):
                await wait_until(lambda: not is_awaiting_replies(), REPLY_TIMEOUT_S)
        self._has_reply_timeout = is_awaiting_replies()

    async def _confirm_release(self, measurement: Measurement, restore_count: int) -> Measurement:
        if budget_error := await self._announce_spending(restore_count):
            raise budget_error
        return measurement

    async def _announce_spending(self, restore_count: int) -> ParallaxError | None:
        errors: asyncio.Queue[ParallaxError | None] = asyncio.Queue()
        self._backup.announce_spending(restore_count, errors.put_nowait)
        return await errors.get()

    def _find_abstention_cause(self, manifest: Manifest) -> AbstentionCause | None:
        if not self._consent.has_notes:
            return AbstentionCause.NO_NOTES
        if not self._consent.has_limits:
            return AbstentionCause.NO_ENROLMENT
        if self._consent.get_privacy_objection(manifest):
            return AbstentionCause.NO_CONSENT
        return None

    def _create_request(self, manifest: Manifest, task: EvaluationTask) -> MeasurementRequest:
        interval_s = manifest.walk.publish_interval_s
        return MeasurementRequest(
            plan=task.plan,
            version_hash=task.version.weights_hash,
            baseline_hash=task.baseline.weights_hash if task.baseline else None,
            verified_hash=task.verified.weights_hash if task.verified else None,
            best_hash=task.best.weights_hash if task.best else None,
            data_position=task.data_position,
            settings=manifest.training,
            target_duration_s=max(
                MIN_INTERVAL_SHARE * interval_s, MAX_INTERVAL_SHARE * interval_s - OVERHEAD_S
            ),
            pinned_texts=tuple(decode_note(text.encode()) for text in manifest.evaluation_texts),
            abstention_cause=self._find_abstention_cause(manifest),
        )

    async def _measure_repetition(
        self, manifest: Manifest, task: EvaluationTask
    ) -> tuple[float, str | None]:
        limit = manifest.evaluation.max_repetition
        samples = await self._draw_samples(task.version)
        repetition, string = measure_repetition(samples)
        if repetition > limit:
            base_samples = await self._draw_reference_samples(task, None)
            repetition, string = measure_repetition(samples, base_samples)
        return repetition, string if repetition > limit else None

    async def _draw_reference_samples(
        self, task: EvaluationTask, weights: Weights | None
    ) -> list[str]:
        key = weights.weights_hash if weights else repr(self._client.model)
        if key not in self._reference_samples:
            samples = await self._draw_samples(weights or Weights(task.version.values * 0))
            self._reference_samples = {key: samples}
        return self._reference_samples[key]

    async def _draw_samples(self, weights: Weights) -> list[str]:
        async def draw_sample(seed: int) -> str:
            request = GenerationRequest(
                prompt=self._prompt,
                max_tokens=SAMPLE_TOKEN_COUNT,
                seed=seed,
                client_id=EVALUATION_CLIENT_ID,
                allows_shared_batch=True,
            )
            return "".join([chunk.text async for chunk in self._client.generate(weights, request)])

        try:
            return await asyncio.gather(*map(draw_sample, range(SAMPLE_COUNT)))
        except ConfigurationError:
            if self._prompt:
                raise
            # A model without a start token cannot continue an empty prompt.
            self._prompt = "The"
            return await self._draw_samples(weights)
