"""Lets a site's operators evaluate a version on the site's own held-out notes.

The result stays in this object. Analysts can read the count of each HTTP status in `/metrics`, so
a failed evaluation has status 200 too.
"""

import asyncio
from datetime import UTC, datetime

import msgspec
from aiohttp import web
from msgspec.structs import replace

from parallax_walk.engine.versions.governance import is_withdrawn
from parallax_walk.errors import ParallaxError
from parallax_walk.evaluation.local_types import LocalEvaluation, LocalRequest, LocalScores
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access_log import LOGGED_KEY
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.reads import Reader
from parallax_walk.serving.responses import ApiError, build_json_response, read_body

MAX_BODY_BYTES = 1024


class LocalEvaluationRoutes:
    def __init__(self, backend: NodeBackend, reader: Reader) -> None:
        self._backend = backend
        self._reader = reader
        self._evaluation: LocalEvaluation | None = None
        self._version: Version | None = None
        self._task: asyncio.Task[None] | None = None

    async def get_evaluation(self, request: web.Request) -> web.Response:
        """The conclusion must not recommend a version that was withdrawn or replaced meanwhile."""
        evaluation, version = self._evaluation, self._version
        if evaluation is None or version is None:
            return build_json_response(None)
        manifest = self._backend.get_manifest()
        if is_withdrawn(manifest, version):
            conclusion = f"The evaluated version, step {version.step}, has been withdrawn."
            evaluation = replace(evaluation, state="failed", conclusion=conclusion, scores=None)
        elif version.run.run_id != self._backend.get_newest_record()[0].run.run_id:
            note = f"It belongs to the earlier run {manifest.get_run_number(version.run)}."
            evaluation = replace(evaluation, conclusion=f"{evaluation.conclusion} {note}")
        return build_json_response(evaluation)

    async def start_evaluation(self, request: web.Request) -> web.Response:
        """Replace the last evaluation, even if it is still running."""
        body = await read_body(request, MAX_BODY_BYTES)
        try:
            parsed = msgspec.json.decode(body or b"{}", type=LocalRequest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ApiError(400, "invalid_request", str(error)) from None
        version = self._backend.get_version(parsed.step)
        if version is None:
            message = "this site does not store that version; see `parallax versions`"
            raise ApiError(404, "version_not_found", message, "step")
        request[LOGGED_KEY].set_version(version)
        await request[LOGGED_KEY].write_ahead()
        if self._task is not None:
            self._task.cancel()
        self._version = version
        self._evaluation = evaluation = LocalEvaluation(
            site_id=self._backend.get_status().site_id,
            step=version.step,
            weights_hash=version.weights_hash.hex(),
            start_time=datetime.now(UTC),
            state="running",
            conclusion=f"Evaluating step {version.step} on this site's held-out notes.",
        )
        self._task = asyncio.create_task(self._run_evaluation(evaluation, version, parsed))
        return build_json_response(evaluation)

    async def _run_evaluation(
        self, evaluation: LocalEvaluation, version: Version, request: LocalRequest
    ) -> None:
        length = self._backend.get_manifest().training.sequence_length
        try:
            weights = await self._reader.load_weights(version)
            scores = await self._reader.get_inference(version).score_local_notes(
                weights, length, request.note_count
            )
        except ParallaxError as error:
            conclusion = f"Step {version.step} could not be evaluated: {error}"
            self._evaluation = replace(evaluation, state="failed", conclusion=conclusion)
        else:
            conclusion = describe_scores(version.step, scores)
            self._evaluation = replace(
                evaluation, state=scores.effect, conclusion=conclusion, scores=scores
            )


def describe_scores(step: int, scores: LocalScores) -> str:
    text = _describe_effect(step, scores)
    if scores.left_out_count:
        text += f" Examples left out: {scores.left_out_count:,}; `parallax doctor` says why."
    if scores.undecided_count:
        text += f" Undecided answers, which count as wrong: {scores.undecided_count:,}."
    return text


def _describe_effect(step: int, scores: LocalScores) -> str:
    effect = scores.effect
    if effect == "unclear":
        return f"Step {step} shows no clear difference from the base model on this site's notes."
    metrics = {"loss": scores.loss, "accuracy": scores.accuracy}
    names = [name for name, metric in metrics.items() if metric and metric.effect == effect]
    return (
        f"This site is {'WORSE' if effect == 'worse' else 'better'} off with step {step} than "
        f"with the base model, in {' and '.join(names)}."
    )
