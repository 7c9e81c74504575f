"""Times a job of the stock OpenAI client, with its default retries, at any compatible server.

python -m benchmarks.serving.bulk_job URL --prompts 32 --words 1900 --threads 1 32

No two prompts share a prefix. With `--other-key`, a second analyst sends a short query each second.
"""

import argparse
import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from openai import OpenAI, OpenAIError

WORDS = ["patient", "denies", "fever", "cough", "pain", "left", "right", "daily", "normal", "with"]


def time_query(client, model, prompt, max_tokens):
    """Return the duration and the usage, which is None for a lost prompt."""
    start_time, usage = time.monotonic(), None
    with suppress(OpenAIError):
        options = {"prompt": prompt, "max_tokens": max_tokens, "temperature": 0}
        usage = client.completions.create(model=model, **options).usage
    return time.monotonic() - start_time, usage


def run_job(arguments, thread_count):
    client = OpenAI(
        base_url=f"{arguments.url}/v1", api_key=arguments.key, timeout=arguments.timeout_s
    )
    prompts = [" ".join(random.choices(WORDS, k=arguments.words)) for _ in range(arguments.prompts)]
    start_time, others = time.monotonic(), []
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [
            executor.submit(time_query, client, arguments.model, prompt, arguments.max_tokens)
            for prompt in prompts
        ]
        while arguments.other_key and wait(futures, timeout=1).not_done:
            other_client = client.with_options(api_key=arguments.other_key)
            others.append(time_query(other_client, arguments.model, "The patient", 4))
    duration_s = time.monotonic() - start_time
    usages = [usage for future in futures if (usage := future.result()[1])]
    other_durations = [duration for duration, _ in others] or [0]
    return {
        "threads": thread_count,
        "lost": len(prompts) - len(usages),
        "s_per_answer": round(duration_s / len(usages), 3),
        "prompt_tokens": round(statistics.mean(usage.prompt_tokens for usage in usages)),
        "new_tokens": round(statistics.mean(usage.completion_tokens for usage in usages)),
        "other_lost": sum(usage is None for _, usage in others),
        "other_median_s": round(statistics.median(other_durations), 2),
        "other_max_s": round(max(other_durations), 2),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("url")
    parser.add_argument("--key", default="unused")
    parser.add_argument("--other-key")
    parser.add_argument("--model", default="parallax")
    parser.add_argument("--prompts", type=int, default=1000)
    parser.add_argument("--words", type=int, default=8)
    parser.add_argument("--max-tokens", type=int, default=16)
    parser.add_argument("--timeout-s", type=float, default=600)
    parser.add_argument("--threads", type=int, nargs="+", default=[32])
    arguments = parser.parse_args()
    for thread_count in arguments.threads:
        print(json.dumps(run_job(arguments, thread_count)), flush=True)
