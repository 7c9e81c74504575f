"""The engine's Evaluator. It runs in the inference worker, so it never occupies the trainer."""

import asyncio
from collections.abc import Callable

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ConfigurationError, ParallaxError, WorkerError
from parallax_walk.evaluation.repetition import SAMPLE_COUNT, SAMPLE_TOKEN_COUNT, measure_repetition
from parallax_walk.evaluation.types import EvaluationTask, MeasurementRequest
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.node.consent import Consent
from parallax_walk.node.scheduler import Scheduler, convert_error
from parallax_walk.protocol.versions import MAX_LOSS, Measurement
from parallax_walk.workers.inference_client import InferenceClient

# The share of walk.publish_interval_s that an evaluation should take.
TARGET_INTERVAL_SHARE = 0.125
# The worker's scheduler treats the samples as the requests of one more client.
CLIENT_ID = -1


class WorkerEvaluator:
    def __init__(self, client: InferenceClient, scheduler: Scheduler, consent: Consent) -> None:
        self._consent = consent
        self._client = client
        self._scheduler = scheduler
        self._task: asyncio.Task[None] | None = None
        self._base_samples: list[str] | None = None
        self._prompt = ""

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

    def cancel_evaluation(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _measure_version(self, manifest: Manifest, task: EvaluationTask) -> Measurement:
        sampling_error = None
        try:
            repetition, string = await self._measure_repetition(manifest, task.version)
        except WorkerError as error:
            sampling_error, repetition, string = error, 0.0, None
        has_consent = self._consent.has_notes and not self._consent.get_privacy_objection(manifest)
        request = MeasurementRequest(
            version_hash=task.version.weights_hash,
            baseline_hash=task.baseline.weights_hash if task.baseline else None,
            expected_base_change=task.expected_base_change,
            data_position=task.data_position,
            settings=manifest.training,
            pinned_texts=manifest.evaluation_texts,
            may_read_notes=has_consent and sampling_error is None,
            target_duration_s=TARGET_INTERVAL_SHARE * manifest.walk.publish_interval_s,
            repetition=repetition,
            repeated_string=string,
        )
        weights = [task.version, *filter(None, [task.baseline])]
        measurement = await self._client.measure_version(weights, request)
        # Weights whose logits overflow cannot be sampled, and their loss is the evidence.
        if sampling_error is not None and measurement.reference_loss < MAX_LOSS:
            raise sampling_error
        return measurement

    async def _measure_repetition(
        self, manifest: Manifest, version: Weights
    ) -> tuple[float, str | None]:
        limit = manifest.evaluation.max_repetition
        samples = await self._draw_samples(version)
        repetition, string = measure_repetition(samples)
        if repetition > limit:
            if self._base_samples is None:
                self._base_samples = await self._draw_samples(Weights(version.values * 0))
            repetition, string = measure_repetition(samples, self._base_samples)
        return repetition, string if repetition > limit else None

    async def _draw_samples(self, weights: Weights) -> list[str]:
        async def draw_sample(seed: int) -> str:
            request = GenerationRequest(
                prompt=self._prompt, max_tokens=SAMPLE_TOKEN_COUNT, seed=seed, client_id=CLIENT_ID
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
