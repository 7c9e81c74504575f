"""The rule of reservations without a network: any order of requests, images and clocks."""

import copy
import functools
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservation_table import Batch, ReservationTable, TableState
from parallax_walk.protocol.reservations import (
    Cohort,
    Reading,
    ReleasePermit,
    Reservation,
    compute_bound,
    covers_costs,
)
from parallax_walk.testbed.simulator.budgets import SimulatedBudget
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.forecast import forecast_spending
from parallax_walk.training.privacy.history import History, Mechanism, compute_release_cost
from parallax_walk.training.privacy.plan import plan_step


class RandomSite:
    """Its requests reach the table late, in any order or never, and its clock is random."""

    def __init__(self, seed):
        self.random, self.settings = Random(seed), PrivacySettings()
        self.disk = SimulatedDisk(0)
        self.images, self.requests, self.releases = [copy.copy(self.disk)], [], []
        self.stored, self.slot = None, 0
        # The charges at the last release. Unreleased ones would otherwise hide a refund.
        self.min_cost = 0.0
        self.start_process(Continuity.REBOOTED)

    def start_process(self, continuity):
        self.budget, self.permit = SimulatedBudget(self.disk), ReleasePermit()
        self.exchange = BudgetExchange(self.budget, continuity, None, self.random.uniform(1, 1e6))
        self.reading, self.serial = Reading(self.stored), 0
        self.exchange_spending(reading=None)
        if self.random.random() < 0.8:
            assert self.compute_cost() >= self.min_cost - 1e-6

    def compute_cost(self):
        return compute_bound(self.exchange_spending().spent.costs["training"], 2)

    def exchange_spending(self, **fields):
        request = ExchangeRequest(self.reading, self.settings, b"")._replace(**fields)
        return self.exchange.exchange_spending(request, False).forecast

    def request_reservation(self):
        self.serial += 1
        reservation = self.random.choice(self.exchange_spending())
        self.requests.append(replace(reservation, position=(0, self.slot), serial=self.serial))
        self.permit.record_request(self.requests[-1])

    def deliver_request(self, index=None):
        if self.requests:
            request = self.requests[index] if index else self.random.choice(self.requests[-6:])
            self.stored = request.merge_copy(self.stored)
            if index or self.random.random() < 0.5:
                self.slot += 1
                self.permit.record_witnessed(request)

    def release_result(self):
        if self.random.random() < 0.5:
            self.request_reservation()
            self.deliver_request(-1)
        self.exchange_spending()
        self.take_image()
        mechanism = Mechanism("training", self.random.choice([2.0, 4.0, 6.0, 8.0]), 0.25)
        try:
            self.budget.charge_release(mechanism, self.settings)
        except PrivacyBudgetError:
            return
        if self.random.random() < 0.5:
            self.request_reservation()
            self.deliver_request(-1)
        spent = self.exchange_spending().spent
        if self.permit.allows_release(spent.costs, spent.cohort):
            self.releases.append(mechanism)
            charged = History(self.budget.files.read_history().charges).compute_totals(2)
            cost = self.min_cost + compute_release_cost(mechanism, 2)
            self.min_cost = max(cost, charged["training"][2])
            accountant, recorded = self.budget.files.read_history().select_filter(
                "training", create_filter(self.settings.epsilon, self.settings.delta)
            )
            cost = sum(compute_release_cost(item, accountant.order) for item in self.releases)
            assert cost - 1e-6 <= recorded <= accountant.limit

    def restart_process(self):
        if self.random.random() < 0.5:
            self.exchange_spending(is_closed=True)
            self.take_image()
        continuity = self.random.choice([Continuity.CONTINUOUS, Continuity.REBOOTED])
        if continuity is Continuity.REBOOTED and self.random.random() < 0.7:
            self.disk = copy.copy(self.random.choice([self.images[0], *self.images[-4:]]))
        self.start_process(continuity)

    def take_image(self):
        self.images.append(copy.copy(self.disk))

    def change_limit(self):
        epsilon, delta = self.random.choice([(7.0, 1e-7), (8.0, 1e-8), (8.0, 1e-7), (12.0, 1e-7)])
        self.settings = PrivacySettings(epsilon=epsilon, delta=delta)


@pytest.mark.parametrize("seed", range(20))
def test_files_show_every_release_whatever_the_order_of_requests(seed):
    site = RandomSite(seed)
    operations = [site.request_reservation, site.deliver_request, site.restart_process]
    operations += [site.take_image, site.change_limit, site.release_result]
    for run_operation in site.random.choices(operations, [2, 2, 3, 1, 0.3, 4], k=200):
        run_operation()
    assert len(site.releases) > 10


def create_reservation(cost, run_id=1, **fields):
    return Reservation({"training": {4: cost}, "held_out": {4: 0.0}}, run_id, **fields)


def test_lower_request_ends_the_use_of_a_witnessed_reservation():
    permit, spent = ReleasePermit(), create_reservation(0.2).costs
    permit.record_request(first := create_reservation(0.3, serial=1))
    assert not permit.allows_release(spent, Cohort())
    permit.record_witnessed(first)
    assert permit.allows_release(spent, Cohort())
    permit.record_request(create_reservation(0.1, serial=2))
    assert not permit.allows_release(spent, Cohort())


@pytest.mark.parametrize("step", [1, -1])
def test_late_request_of_a_dead_process_with_a_later_clock_lowers_nothing(step):
    copies = [create_reservation(0.3, run_id=1, serial=1), create_reservation(0.1, 9, serial=5)]
    assert functools.reduce(Reservation.merge_copy, copies[::step]).costs == copies[0].costs


def test_table_is_complete_only_with_every_ancestor_of_a_batch():
    table = ReservationTable(0, TableState(), {})
    for batch_id, parent_id in ((1, 0), (3, 2), (4, 1)):
        table.record_batch(Batch(batch_id, parent_id, 0, {}))
    assert [*map(table.check_completeness, (1, 2, 3, 4))] == [True, False, False, True]
    table.record_table(TableState(complete_ids=[2]))
    assert table.check_completeness(3)


@pytest.mark.parametrize(
    ("step_offset", "merged_count", "intact_count"), [(0, 400, 301), (1, 599, 360), (1, 600, 360)]
)
def test_tables_that_stand_for_earlier_entries(step_offset, merged_count, intact_count):
    for count in (intact_count - 1, intact_count):
        merged_sites, intact_sites = frozenset(range(merged_count)), frozenset(range(count))
        table = ReservationTable(0, TableState(step_offset, False, merged_sites, intact_sites), {})
        assert table.has_enough_tables(frozenset(range(600))) == (count == intact_count)


@pytest.mark.parametrize("unit_count", [300, 20_000, 2_000_000])
def test_forecast_covers_each_planned_visit(unit_count):
    settings, history = TrainingSettings(), History()
    accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
    for history.visit_count in range(40):
        reservation = forecast_spending(history, settings.privacy).one_visit
        spent = history.compute_cost("training", accountant)
        plan = plan_step(settings, unit_count, spent, committed_visit_count=history.visit_count)
        mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
        history.charges[history.visit_count, mechanism] = 1
        assert covers_costs(reservation.costs, history.compute_totals(accountant.order))


@pytest.mark.parametrize("unit_count", [20_000, 2_000_000])
def test_forecast_after_only_a_survey_covers_the_first_step(unit_count):
    settings, history = TrainingSettings(), History()
    accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
    # A survey costs as much as a step at the filter's order, but samples more of the units.
    for count in (unit_count // 64, unit_count):
        reservation = forecast_spending(history, settings.privacy).one_visit
        plan = plan_step(settings, count, history.compute_cost("training", accountant))
        history.charges[0, Mechanism("training", plan.noise_multiplier, plan.sample_rate)] = 1
    assert covers_costs(reservation.costs, history.compute_totals(accountant.order))


def test_reservation_after_a_recovery_replaces_one_of_an_abandoned_generation():
    abandoned = create_reservation(0.1, run_id=9, step_offset=1, position=(1, 500), serial=1)
    expected = create_reservation(0.2, run_id=2, step_offset=2, position=(1, 20), serial=1)
    assert abandoned.merge_copy(expected) == expected.merge_copy(abandoned) == expected


def test_abandoned_batches_do_not_make_their_parent_incomplete():
    table = ReservationTable(0, TableState(complete_ids=[1]), {})
    for batch_id in range(2, 300):
        table.record_batch(Batch(batch_id, 1, 0, {}))
    assert table.check_completeness(1)
