"""Random orders, cut-off sites and restarts of one user's clients. The checks compare tensors."""

import random
from contextlib import suppress

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.identity import compute_values_hash, round_grid_step
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.governance import VersionOrder
from parallax_walk.errors import ParallaxError
from parallax_walk.serving import client as client_module
from parallax_walk.serving import follower as follower_module
from parallax_walk.serving.client import Client
from parallax_walk.serving.follower import open_follower
from tests.serving.fakes import MODEL, FakeBackend, create_weights
from tests.serving.test_follower_sites import poll_sites

ACTION_COUNT, KEPT_COUNT = 60, 4


def get_values_id(weights):
    """`create_weights` gives each set of values its own first one, which an answer shows too."""
    return int(weights.values[0])


def read_values_id(directory):
    return get_values_id(read_peft_adapter(directory, MODEL))


class Model:
    """A consortium as its two sites show it. A cut-off site stays as it was."""

    def __init__(self, start_server, directory, seed):
        self.random, self.directory = random.Random(seed), directory
        self.servers = [start_server(FakeBackend([10])) for _ in range(2)]
        self.published, self.cut_off, self.withdrawn = {10: create_weights(10)}, None, set()
        # The values whose withdrawal a site has reported to the user, and the steps returned.
        self.known_withdrawn, self.highest_step, self.followed_step = set(), 0, 0
        self.result_count = 0

    def publish_version(self, weights=None):
        step = max(self.published) + 10
        self.published[step] = weights or create_weights(step)

    def repeat_version(self):
        """A rollback, a recovery and a run repeat values, and an import gives them another hash."""
        weights = self.random.choice(list(self.published.values()))
        if self.random.random() < 0.5:
            weights = Weights(weights.values, round_grid_step(weights.grid_step))
        if get_values_id(weights) not in self.withdrawn:
            self.publish_version(weights)

    def withdraw_version(self):
        self.withdrawn.add(get_values_id(self.random.choice([*self.published.values()][-3:])))

    def change_partition(self):
        self.cut_off = self.random.choice([None, *self.servers])

    def update_sites(self):
        """A site names withdrawn values by one step only, as after a wipe, and by all hashes."""
        orders = {
            weights_hash: VersionOrder(step, weights_hash)
            for step, weights in reversed(self.published.items())
            for weights_hash in (weights.weights_hash, compute_values_hash(weights))
            if get_values_id(weights) in self.withdrawn
        }
        kept = [*self.published.items()][-KEPT_COUNT:]
        for server in self.servers:
            backend = server.backend
            backend.status_changes["reachable_count"] = 1 if server is self.cut_off else 8
            if server is not self.cut_off:
                backend.weights = {s: w for s, w in kept if get_values_id(w) not in self.withdrawn}
                backend.manifest = replace(backend.manifest, withdrawn_versions=(*orders.values(),))
                backend.reported_withdrawn = set(self.withdrawn)

    def create_client(self, asks_one_site=False):
        """A client with one URL asks for withdrawals only if it lists the versions."""
        servers = self.random.sample(self.servers, self.random.choice([1, 2]))
        if len(servers) > 1 or asks_one_site:
            self.reported = set().union(*(item.backend.reported_withdrawn for item in servers))
        return Client([item.url for item in servers], retry_timeout_s=0)

    def check_result(self, step, values_id, is_pinned):
        assert values_id == get_values_id(self.published[step])
        assert values_id not in self.known_withdrawn | self.reported
        assert is_pinned or step >= self.highest_step
        self.highest_step, self.result_count = max(self.highest_step, step), self.result_count + 1
        self.known_withdrawn |= self.reported

    def choose_pin(self):
        return self.random.choice([None, self.random.choice([*self.published][-KEPT_COUNT:])])

    def query_version(self):
        answer = self.create_client().complete("a", step=(pin := self.choose_pin()))
        self.check_result(answer.step, int(answer.text.partition(":")[0]), pin is not None)

    def export_version(self):
        pin = self.choose_pin()
        directory = self.create_client().export_version(self.directory / "exports", pin)
        self.check_result(int(directory.name[-9:]), read_values_id(directory), pin is not None)

    def follow_versions(self):
        directory, client = self.directory / "followed", self.create_client(asks_one_site=True)
        with open_follower(client, directory, 3) as follower, suppress(ParallaxError):
            poll_sites(follower)
        self.known_withdrawn |= self.reported
        assert self.known_withdrawn.isdisjoint(map(read_values_id, directory.glob("[lp]*")))
        if (link := directory / "latest").exists():
            step = int(link.resolve().name[-9:])
            assert step >= self.followed_step
            self.followed_step, self.highest_step = step, max(self.highest_step, step)

    def run_action(self):
        actions = {
            self.publish_version: 2,
            self.repeat_version: 2,
            self.withdraw_version: 1,
            self.change_partition: 2,
            self.query_version: 3,
            self.export_version: 2,
            self.follow_versions: 2,
        }
        [action] = self.random.choices(list(actions), list(actions.values()))
        print(action.__name__)
        self.update_sites()
        self.reported = set()
        with suppress(ParallaxError):
            action()


@pytest.mark.parametrize("seed", range(4))
def test_no_client_goes_back_or_returns_values_that_it_knows_to_be_withdrawn(
    start_server, tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(client_module, "WITHDRAWAL_POLL_TIMEOUT_S", 60)
    monkeypatch.setattr(follower_module, "SITE_POLL_TIMEOUT_S", 60)
    model = Model(start_server, tmp_path, seed)
    for _ in range(ACTION_COUNT):
        model.run_action()
    assert model.result_count
