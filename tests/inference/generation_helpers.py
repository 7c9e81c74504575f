from parallax_walk.inference.completion import Completion
from parallax_walk.inference.scheduler import Scheduler


def generate_chunks(model, requests):
    """Return each request's chunks, computed in the batches that a worker would form."""
    scheduler, chunks = Scheduler(model, 64), [[] for _ in requests]
    for index, request in enumerate(requests):
        scheduler.add_completion(Completion(index, b"", request, model))
    while batch := scheduler.select_batch():
        for index, chunk in batch.decode_step():
            chunks[index].append(chunk)
    return chunks


def join_text(chunks):
    return "".join(chunk.text for chunk in chunks)
