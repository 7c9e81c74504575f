"""What a holder leaves out of the token's path when its update is ready."""

from parallax_walk.engine.visits.turn import Turn
from parallax_walk.walk import tour
from tests.simulator.test_passes import create_simulation


def test_holder_that_started_early_draws_no_tour(monkeypatch):
    monkeypatch.setattr(tour, "ROUNDS_PER_TOUR", 1)
    draw_tour, create_handoff, tours, late_tours = tour.draw_tour, Turn.create_handoff, [], []

    def record_draw(view, drawn):
        tours.append(drawn)
        return draw_tour(view, drawn)

    def record_handoff(turn, chain):
        count = len(tours)
        handoff = create_handoff(turn, chain)
        # The holder that plans a tour is the first to know it.
        late_tours.extend(item for item in tours[count:] if item in turn.walk.tours)
        return handoff

    monkeypatch.setattr(tour, "draw_tour", record_draw)
    monkeypatch.setattr(Turn, "create_handoff", record_handoff)
    create_simulation(20, 3).wait_for_saves(45)
    assert len(set(tours)) >= 2
    assert late_tours == []
