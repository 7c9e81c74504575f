"""A tracer for every node, whose output `summarize_phases` turns into tables.

    TRACE_DIRECTORY=out-I parallax multihost run ... --output out-I \
        --node-entry-point benchmarks.handoff.trace_phases:run_traced_node

Each node appends JSON lines to SITE.phases in that directory. Their `kind` is one of:

- `phase`: `sites` have entered a phase of their visits. Acceptors report those of a request.
- `turn`: the holder has sent the token, with its counters since the arrival.
- `progress`: an acceptor's newest certified and witnessed slots.
- `job`: an acceptor's thread has finished a long job.
- `sample`: the increase of the node's counters since the previous sample.

`trace_stalls` adds further kinds.
"""

import math
import os
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.handoff.trace_stalls import StallTracer, wrap_method
from benchmarks.handoff.trace_token import DIRECTORY_VARIABLE
from parallax_walk.engine.log.messages import TokenTail
from parallax_walk.engine.messages import Propose, encode_message
from parallax_walk.node.main import run_node

SAMPLE_INTERVAL_S, LONG_JOB_S = 2.0, 0.1
# A job's wait for a thread, its elapsed time, and the parts of that on a CPU and in the run queue.
JOB_UNITS = "job_queued_s", "job_s", "job_cpu_s", "job_run_queue_s"
# The phase that a site enters when the function is called.
PHASES_BY_FUNCTION = {
    "node.trainer:WorkerTrainer.start_visit": "started",
    "workers.trainer_client:TrainerClient.start_visit": "training",
    "node.trainer:PrivateVisit.finish_visit": "trained",
    "engine.visits.lookahead:Lookahead._finish_visit": "reserved",
    "engine.visits.lookahead:Lookahead._store_result": "encoded",
}
# The functions among which an acceptor's event loop is split. A caller's time excludes its callees.
TIMED_FUNCTIONS = (
    "overlay.connection:Connection.data_received",
    "overlay.pacing:Scheduler.send_backlog",
    "overlay.pacing:Scheduler.enqueue_frame",
    "engine.routing.network:Network.receive_frame",
    "engine.routing.network:Network._deliver_payload",
    "engine.site:SiteEngine._poll",
    "engine.log.diff_log:DiffLog.poll",
    "engine.checkpoints.distributor:Distributor.poll",
    "engine.consensus.acceptor_role:AcceptorRole.poll",
    "engine.consensus.coordinator:Coordinator.poll",
    "engine.weights.store:WeightStore.collect_garbage",
)


def get_function_name(function):
    while isinstance(function, partial):
        function = function.func
    return getattr(function, "__qualname__", type(function).__name__).replace(".<locals>", "")


def read_thread_times():
    """Return the Unix time, and the calling thread's seconds on a CPU and in the run queue."""
    descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    try:
        return time.time(), time.thread_time(), int(os.read(descriptor, 64).split()[1]) / 1e9
    finally:
        os.close(descriptor)


class PhaseTracer:
    def __init__(self, path):
        self._file, self._lines = path.open("ab", 0), []
        self._counters, self._lock = Counter(), threading.Lock()
        self._engine = self._arrival = self._progress = self._request_id = self._closed_at = None
        self._is_acceptor, self._callee_times_s, self._due_ids = False, [0.0], {}
        self._taken_slot = self._sent_slot = -1
        self._commit_wait_s, self._loop_times_s = 0.0, Counter()
        self._stalls = StallTracer(lambda context, kind, **fields: self._add_line(kind, **fields))
        for name, phase in PHASES_BY_FUNCTION.items():
            wrap_method(name)(partial(self._enter_phase, phase))
        for name in TIMED_FUNCTIONS:
            wrap_method(name)(partial(self._time_call, name.split(":")[1]))
        for name, wrapper in {
            "engine.site:SiteEngine.start": self._start_engine,
            "engine.site:SiteEngine._receive_proposal": self._receive_proposal,
            "engine.routing.network:Network._dispatch": self._dispatch_message,
            "engine.routing.network:Network.send": self._send_message,
            "engine.consensus.holder_role:HolderRole._can_commit_soon": self._check_commits,
            "engine.consensus.holder_role:HolderRole._awaits_witnesses": self._check_witnesses,
            "engine.consensus.replica:Replica._report_changes": self._report_changes,
            "engine.checkpoints.start_weights:StartWeights._send_request": self._send_request,
            "engine.checkpoints.start_weights:StartWeights._decode_checkpoint": self._decode,
            "engine.checkpoints.distributor:Distributor._answer_due_requests": self._answer,
            "engine.checkpoints.delivery:Delivery.send_checkpoint": self._send_checkpoint,
            "engine.visits.lookahead:Lookahead._stage_result": self._stage_result,
            "node.scheduler:Scheduler.submit_job": self._submit_job,
            "node.budget_exchange:BudgetExchange.exchange_spending": self._exchange_spending,
        }.items():
            wrap_method(name)(wrapper)

    def _add_line(self, kind, **fields):
        self._lines.append({"kind": kind, "time": time.time(), **fields})

    def _add_phase(self, phase, sites=None, **fields):
        self._add_line("phase", phase=phase, sites=sites or [self._engine.context.site], **fields)

    def _start_engine(self, function, engine):
        self._engine = engine
        self._totals = self._read_totals()
        self._stalls.trace_collections(engine.context)
        engine.context.host.clock.call_later(SAMPLE_INTERVAL_S, self._write_sample)
        function(engine)

    def _read_totals(self):
        names = "duration_s", "loop_cpu_s", "loop_run_queue_s", "process_cpu_s"
        totals = dict(zip(names, (*read_thread_times(), time.process_time()), strict=True))
        counters = self._engine.context.host.links.get_counters()
        return totals | {name: counters[name] for name in ("bytes_sent", "bytes_received")}

    def _write_sample(self):
        totals, context = self._read_totals(), self._engine.context
        with self._lock:
            counters, self._counters = self._counters, Counter()
        counters.update({name: totals[name] - self._totals[name] for name in totals})
        counters.update({f"loop:{name}": s for name, s in self._loop_times_s.items()})
        counters = {name: round(value, 5) for name, value in counters.items()}
        self._add_line("sample", is_acceptor=self._is_acceptor, counters=counters)
        self._totals, self._is_acceptor = totals, self._engine.replica.is_acceptor_site
        with self._lock:
            lines, self._lines, self._loop_times_s = self._lines, [], Counter()
        self._file.write(msgspec.json.Encoder().encode_lines(lines))
        context.host.clock.call_later(SAMPLE_INTERVAL_S, self._write_sample)

    def _enter_phase(self, phase, function, *arguments, **keywords):
        self._add_phase(phase)
        return function(*arguments, **keywords)

    def _time_call(self, name, function, *arguments, **keywords):
        if not self._is_acceptor:
            return function(*arguments, **keywords)
        self._callee_times_s.append(0.0)
        start_s = time.thread_time()
        try:
            return function(*arguments, **keywords)
        finally:
            cpu_s = time.thread_time() - start_s
            self._loop_times_s[name] += cpu_s - self._callee_times_s.pop()
            self._callee_times_s[-1] += cpu_s

    def _dispatch_message(self, function, network, origin, message):
        self._time_call(f"message {type(message).__name__}", function, network, origin, message)

    def _receive_proposal(self, function, engine, origin, message):
        tail = message.proposal.chain.tail
        if tail.next_holder == engine.context.holder and tail.slot > self._taken_slot:
            self._taken_slot, self._arrival = tail.slot, read_thread_times()
            self._commit_wait_s, self._closed_at = 0.0, None
        function(engine, origin, message)

    def _check_commits(self, function, role):
        result = function(role)
        if not result:
            self._closed_at = self._closed_at or time.time()
        return result

    def _check_witnesses(self, function, role):
        """The holder calls this only after `_can_commit_soon` has returned True."""
        result = function(role)
        if result:
            self._closed_at = self._closed_at or time.time()
        elif self._closed_at:
            self._commit_wait_s += time.time() - self._closed_at
            self._closed_at = None
        return result

    def _send_message(self, function, network, destination, message):
        record = message.proposal.chain.tail if isinstance(message, Propose) else None
        record = message.entry.record if isinstance(message, TokenTail) else record
        if record is None or record.author != network.site or record.slot <= self._sent_slot:
            return function(network, destination, message)
        times, self._sent_slot = read_thread_times(), record.slot
        function(network, destination, message)
        arrival, self._arrival = self._arrival or times, None
        held_s, cpu_s, run_queue_s = (new - old for old, new in zip(arrival, times, strict=True))
        self._add_line(
            "turn",
            time=times[0],
            slot=record.slot,
            step=record.step,
            is_update=record.visit is not None,
            path=network._get_control_path(destination) or (),
            size=len(encode_message(message)),
            held_s=held_s,
            cpu_s=cpu_s,
            run_queue_s=run_queue_s,
            commit_wait_s=self._commit_wait_s,
        )
        if record.visit is not None:
            self._add_phase("idle")

    def _report_changes(self, function, replica, *arguments):
        result = function(replica, *arguments)
        progress = replica.anchor.slot, replica.state.witnessed.slot
        if self._is_acceptor and progress != self._progress:
            self._progress = progress
            self._add_line("progress", certified=progress[0], witnessed=progress[1])
        return result

    def _send_request(self, function, start_weights, *arguments):
        function(start_weights, *arguments)
        if (attempt := start_weights._attempt) and attempt.request_id != self._request_id:
            self._request_id = attempt.request_id
            self._add_phase("requested")

    def _decode(self, function, start_weights, attempt, key):
        """Leave out a prefetch, which has no notice. A checkpoint's notice precedes its chunks."""
        if attempt.target or attempt.timing.tail_distance is not None:
            self._add_phase("received")
        function(start_weights, attempt, key)

    def _answer(self, function, distributor, schedule):
        waiting, known_ids = distributor._waiting, self._due_ids
        self._due_ids = {site: x.request.request_id for site, x in waiting.items() if x.due_at}
        if sites := [site for site, key in self._due_ids.items() if known_ids.get(site) != key]:
            self._add_phase("due", sites, slot=waiting[sites[0]].due_at.slot)
        function(distributor, schedule)
        if sites := [site for site in self._due_ids if site not in waiting]:
            self._add_phase("summed", sites)

    def _send_checkpoint(self, function, delivery, *arguments):
        if delivery._sites:
            self._add_phase("sent", list(delivery._sites))
        function(delivery, *arguments)

    def _stage_result(self, function, lookahead, visit):
        ready_at = visit.ready_at
        function(lookahead, visit)
        if ready_at == math.inf > visit.ready_at:
            self._add_phase("staged")

    def _time_job(self, name, submitted_at, function, *arguments):
        start = read_thread_times()
        try:
            return function(*arguments)
        finally:
            changes = [new - old for old, new in zip(start, read_thread_times(), strict=True)]
            times_s = dict(zip(JOB_UNITS, (start[0] - submitted_at, *changes), strict=True))
            with self._lock:
                self._counters[f"job_count:{name}"] += 1
                self._counters.update({f"{unit}:{name}": s for unit, s in times_s.items()})
                if self._is_acceptor and times_s["job_s"] > LONG_JOB_S:
                    self._add_line("job", name=name, **times_s)

    def _submit_job(self, function, scheduler, executor, job, callback):
        if executor._thread_name_prefix == "io":
            name = f"disk:{get_function_name(job)}"
        else:
            name = f"compute:{get_function_name(job)} for {get_function_name(callback)}"
        function(scheduler, executor, partial(self._time_job, name, time.time(), job), callback)

    def _exchange_spending(self, function, *arguments):
        return self._time_job("budget:exchange_spending", time.time(), function, *arguments)


def run_traced_node(config):
    PhaseTracer(Path(os.environ[DIRECTORY_VARIABLE]) / f"{config.site_id}.phases")
    run_node(config)
