"""Which visits start from which checkpoint, and when they commit. Time is in turnarounds."""

import heapq
import itertools
import random
from collections import Counter, defaultdict, deque
from typing import NamedTuple

from benchmarks.learning.consortium.environment import TOPIC_COUNT
from benchmarks.learning.consortium.network import Network
from benchmarks.learning.consortium.run import Run
from benchmarks.learning.consortium.sites import create_site_corpora
from parallax_walk.walk.region_skew import MIN_RUN_LENGTH
from parallax_walk.walk.state import Tour
from parallax_walk.walk.tour import MAX_RUN_LENGTH_RATIO, ROUNDS_PER_TOUR, draw_tour


class Site(NamedTuple):
    index: int
    region: str
    topic_shares: tuple[float, ...]
    patient_count: int
    slowdown: float


class Visit(NamedTuple):
    site: Site
    # The number of the site's earlier visits.
    position: int
    # The step at which the update is expected to commit.
    step: int


def create_sites(arm):
    """Return the first `arm.sites` sites of the scenario, which is repeated if necessary."""
    run = Run(skew="kind" if arm.skew == "speed" else arm.skew, seed=arm.seed)
    network = Network(run)
    corpora = create_site_corpora(run, network.view, [None] * TOPIC_COUNT)
    slowdowns = [token_s / min(network.token_times_s) for token_s in network.token_times_s]
    shares = [tuple(corpus.topic_shares) for corpus in corpora]
    if arm.skew == "speed":
        # Only slow sites have the first main topic.
        first, *others = dict.fromkeys(shares)
        shares = [first if s > 1 else others[i % len(others)] for i, s in enumerate(slowdowns)]
    counts = [corpus.patient_count for corpus in corpora]
    rows = list(zip(network.view.regions, shares, counts, slowdowns, strict=True))
    return [Site(index, *rows[index % len(rows)]) for index in range(arm.sites)]


def split_list(items, length):
    return [items[start : start + length] for start in range(0, len(items), length)]


def create_tour(arm, sites):
    """Return a random order in which the regions take turns, with `arm.run_length` sites each."""
    generator, regions = random.Random(arm.seed), defaultdict(list)
    for site in generator.sample(sites, len(sites)):
        regions[site.region].append(site)
    if not arm.run_length:
        return generator.sample(sites, len(sites))
    runs = itertools.zip_longest(*(split_list(r, arm.run_length) for r in regions.values()))
    return [site for turn in runs for run in turn for site in run or ()]


class Schedule:
    """The token passes the cohorts in order. It never waits for a slow site.

    Such a site commits with the first cohort after its visit ends, so its update is older.
    """

    def __init__(self, arm, sites):
        self._arm = arm
        first_laps = create_tour(arm._replace(run_length=1), sites) * arm.mixed_laps
        self._tour = itertools.chain(first_laps, itertools.cycle(create_tour(arm, sites)))
        if arm.run_share:
            self._tour = self._generate_shipped_tours(sites)
        self._depth = 1
        self._cohorts, self._late, self._busy = deque(), [], set()
        self._positions = Counter()
        self.step, self.time, self.age_sum = 0, 0.0, 0

    def _generate_shipped_tours(self, sites):
        """Yield the sites on the product's tours, which are redrawn as `plan_tours` does."""
        view, generator = Network(Run()).view, random.Random(self._arm.seed)
        tour, share = None, self._arm.run_share / len(set(view.regions))
        for lap in itertools.count():
            length = max(MIN_RUN_LENGTH, share * self._depth)
            if (
                tour is None
                or lap >= tour.first_round + ROUNDS_PER_TOUR
                or length >= MAX_RUN_LENGTH_RATIO * tour.run_length
            ):
                tour = Tour(lap, generator.getrandbits(32), len(sites), round(length, 1))
            yield from (sites[index] for index in draw_tour(view, tour))

    def start_visits(self, depth):
        """Return the visits that start from the present checkpoint."""
        self._depth = depth
        active_count = sum(len(visits) for _, _, _, visits in self._cohorts)
        count = min(depth - active_count, self._arm.sites - len(self._busy))
        visits = []
        while len(visits) < count:
            site = next(self._tour)
            if site.index not in self._busy:
                step = self.step + active_count + len(visits)
                visits.append(Visit(site, self._positions[site.index], step))
                self._positions[site.index] += 1
                self._busy.add(site.index)
        cohort_count = max(1, round(len(visits) * self._arm.cohorts / depth))
        for part in split_list(visits, max(1, -(-len(visits) // cohort_count))):
            self._cohorts.append((self.time, self.step, depth, part))
        return visits

    def commit_cohort(self):
        """Return the visits that commit before the next checkpoint."""
        start_time, start_step, depth, visits = self._cohorts.popleft()
        self.time, ready = max(self.time, start_time + 1), []
        for visit in visits:
            if visit.site.slowdown <= 1 or depth == 1:
                ready.append((start_step, visit))
            else:
                heapq.heappush(self._late, (start_time + visit.site.slowdown, start_step, visit))
        while self._late and self._late[0][0] <= self.time:
            ready.append(heapq.heappop(self._late)[1:])
        for start_step, visit in ready:
            self._busy.remove(visit.site.index)
            self.step, self.age_sum = self.step + 1, self.age_sum + self.step - start_step
        return [visit for _, visit in ready]
