"""The `[worker]` table of `node.toml`."""

from typing import Annotated

import msgspec


class WorkerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Unix socket of a fork server shared by the nodes of one machine. None spawns own workers.
    fork_server_socket: str | None = None
    # Pads each visit with sleep to this duration, as a stand-in for a larger model.
    min_visit_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    # A torch device such as "cpu" or "cuda:1". "auto" selects CUDA if it is available.
    device: str = "auto"
    # Another device for the inference worker, such as a second GPU. None selects `device`.
    inference_device: str | None = None
    # This site's copy of the base model. None loads the name in the manifest.
    model_directory: str | None = None
    # CPU threads per worker. None selects 1 for the built-in model and all cores for others.
    thread_count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    # Completions that the inference worker decodes together.
    max_batch_size: Annotated[int, msgspec.Meta(ge=1)] = 64

    def select_inference_device(self) -> "WorkerConfig":
        return msgspec.structs.replace(self, device=self.inference_device or self.device)
