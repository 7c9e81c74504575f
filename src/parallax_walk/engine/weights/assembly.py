"""Collecting the chunks of a blob."""

from dataclasses import dataclass, field


@dataclass(slots=True)
class Assembly:
    """The chunks of one blob, which may arrive repeated, out of order, or before their count."""

    count: int | None = None
    # The chunks from the first up to the first missing one, and those beyond it by index.
    prefix: list[memoryview] = field(default_factory=list)
    later_chunks: dict[int, memoryview] = field(default_factory=dict)

    @property
    def has_begun(self) -> bool:
        return bool(self.prefix or self.later_chunks)

    @property
    def is_complete(self) -> bool:
        return self.count is not None and len(self.prefix) >= self.count

    def add_chunk(self, index: int, data: memoryview) -> None:
        if index >= len(self.prefix):
            self.later_chunks[index] = data
        while len(self.prefix) in self.later_chunks:
            self.prefix.append(self.later_chunks.pop(len(self.prefix)))
