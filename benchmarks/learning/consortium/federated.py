"""Federated averaging with Adam on a server, on the walk's sites, links and private step.

A client's result is the walk's update on a grid that fills 8 bits. Every site takes part once in
each shuffled pass. The model favors the server: its weights reach a client in 8 bits without loss,
and transfers share only the server's own uplink, not the links on their paths.
"""

import heapq
import itertools
import math

import numpy as np
from msgspec.structs import replace

from benchmarks.handoff.walk_routes import create_path_finder
from benchmarks.learning.consortium.network import HANDOFF_SOFTWARE_S
from benchmarks.learning.consortium.progress import Progress
from benchmarks.learning.consortium.routes import ShuffledRoute
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import Weights, create_initial_weights

GRID_RATIO = 1 / 64
# Clients use the walk's rate at this step. Only its ratios between sites matter to Adam.
CLIENT_STEP = 3000
SECOND_MOMENT_DECAY = 0.99
# Adam's first steps change every weight by the whole rate.
WARMUP_ROUNDS = 4
# The server's weights are on a grid of this share of the learning rate.
SERVER_GRID_RATIO = 1 / 1024
# The server is chosen by its paths to one in this many sites.
PATH_STRIDE = 20


class ServerLinks:
    """The server has the widest uplink and, among such sites, the fastest paths."""

    def __init__(self, view, byte_count):
        self._find_path = create_path_finder(view, byte_count)
        capacities = [
            min(uplink, sum(edge.bytes_per_s for edge in edges))
            for uplink, edges in zip(view.uplink_bytes_per_s, view.edges, strict=True)
        ]
        sites = range(len(capacities))
        self._server = min(
            (site for site in sites if capacities[site] == max(capacities)),
            key=lambda site: sum(self._find_path(site, other)[0] for other in sites[::PATH_STRIDE]),
        )
        self._transfer_s = byte_count / max(capacities)
        self._next_send_s = self._received_s = 0.0

    def send_weights(self, site, now_s):
        """Return the time at which the result of a visit without duration would be back."""
        start_s = max(now_s, self._next_send_s)
        self._next_send_s = start_s + self._transfer_s
        return start_s + 2 * self._find_path(self._server, site)[0]

    def receive_result(self, arrival_s):
        self._received_s = max(arrival_s, self._received_s + self._transfer_s)
        return self._received_s


class ServerAdam:
    def __init__(self, run, weights, learning_rate):
        self._run, self._learning_rate = run, learning_rate
        self._values = weights.values * weights.grid_step
        self._mean = self._square = 0.0
        self.step_count = 0

    def create_weights(self):
        grid_step = SERVER_GRID_RATIO * self._learning_rate
        return Weights(np.rint(self._values / grid_step).astype(np.int32), grid_step)

    def apply_change(self, change):
        run, count = self._run, self.step_count + 1
        self._mean += (1 - run.momentum) * (change - self._mean)
        self._square += (1 - SECOND_MOMENT_DECAY) * (change**2 - self._square)
        mean = self._mean / (1 - run.momentum**count)
        square = self._square / (1 - SECOND_MOMENT_DECAY**count)
        rate = run.server_rate * self._learning_rate
        rate *= min(1, count / WARMUP_ROUNDS) / math.sqrt(1 + self.step_count / run.decay_rounds)
        self._values += rate * mean / (np.sqrt(square) + 1e-12)
        self.step_count = count


def run_federated(environment, is_buffered):
    """The server steps after `clients` results, so a straggler's result joins a later round.

    New clients start after each step or, if `is_buffered`, after each result.
    """
    run, spec, training = environment.run, environment.model.spec, environment.settings.training
    privacy = replace(training.privacy, sparsity=1)
    client_training = replace(training, grid_ratio=GRID_RATIO, privacy=privacy)
    settings = replace(environment.settings, training=client_training)
    weights = create_initial_weights(spec, training)
    server = ServerAdam(run, weights, training.learning_rate)
    links = ServerLinks(environment.network.view, spec.parameter_count)
    route, results, serials = ShuffledRoute(environment), [], itertools.count()
    zeros = np.zeros(spec.parameter_count, np.int16)
    now_s, age_sum = 0.0, 0

    def start_clients():
        while len(results) < round(run.concurrency * run.clients):
            site = route.holder
            update, visit_s = environment.sites[site].run_visit(settings, weights, CLIENT_STEP)
            arrival_s = links.send_weights(site, now_s) + visit_s
            heapq.heappush(results, (arrival_s, next(serials), server.step_count, update))
            route.advance_route(update)

    while True:
        details = {"rounds": server.step_count, "age_sum": age_sum}
        yield Progress(weights, server.step_count * run.clients, now_s, details)
        change = np.zeros(spec.parameter_count, np.float32)
        for index in range(run.clients):
            if is_buffered or index == 0:
                start_clients()
            arrival_s, _, start_count, update = heapq.heappop(results)
            now_s = max(now_s, links.receive_result(arrival_s))
            age = server.step_count - start_count
            dense = apply_update(Weights(zeros, update.grid_step), update)
            # As in FedBuff, an older result has less weight.
            change += dense.values * np.float32(1 / math.sqrt(1 + age))
            age_sum += age
        server.apply_change(change)
        weights, now_s = server.create_weights(), now_s + HANDOFF_SOFTWARE_S
