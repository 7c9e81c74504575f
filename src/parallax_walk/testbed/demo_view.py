"""Shows the walk and its loss: a live panel on a terminal, and periodic lines elsewhere."""

import statistics
import time
from collections import Counter

from rich.columns import Columns
from rich.console import Console, Group, RenderableType
from rich.panel import Panel
from rich.text import Text

from parallax_walk.testbed.cluster.events import Event
from parallax_walk.testbed.cluster.local import LocalCluster

BAR_CHARACTERS = " ▁▂▃▄▅▆▇█"
CHART_HEIGHT = 6
CHART_WIDTH = 60
ROUTE_LENGTH = 8
LOSS_WINDOW = 8
LINE_INTERVAL_S = 2.0


class DemoView:
    def __init__(self, cluster: LocalCluster, console: Console) -> None:
        self._cluster = cluster
        self._console = console
        self._saves: list[Event] = []
        self._last_line_time = 0.0
        cluster.log.listeners.append(self._handle_event)

    def render_panel(self) -> RenderableType:
        visit_counts = Counter(save["author"] for save in self._saves)
        cells = [
            Text(f" {site_id} {visit_counts[site_id]:3} ", style=self._get_site_style(site_id))
            for site_id in self._cluster.site_ids
        ]
        body = Group(Columns(cells), "", *self._render_chart(), Text(self._format_summary()))
        return Panel(body, title="Visits per site (green: holder, red: down) and loss", width=80)

    def _handle_event(self, event: Event) -> None:
        if event["event"] != "saved":
            return
        self._saves.append(event)
        is_due = time.monotonic() - self._last_line_time >= LINE_INTERVAL_S
        if is_due and not self._console.is_terminal:
            self._last_line_time = time.monotonic()
            self._console.print(f"  {self._format_summary()}", soft_wrap=True)

    def _get_site_style(self, site_id: str) -> str:
        if not self._cluster.is_node_running(site_id):
            return "white on red"
        return "black on green" if site_id == self._cluster.log.holder else "none"

    def _get_losses(self) -> list[float]:
        return [save["loss"] for save in self._saves if save["loss"] is not None]

    def _format_summary(self) -> str:
        if not (losses := self._get_losses()):
            return "waiting for the first update"
        last = self._saves[-1]
        loss = statistics.fmean(losses[-LOSS_WINDOW:])
        route = " ".join(save["author"] for save in self._saves[-ROUTE_LENGTH:])
        return f"step {last['step']:4}  epoch {last['epoch']}  loss {loss:.2f}  via {route}"

    def _render_chart(self) -> list[Text]:
        losses = self._get_losses()
        group_size = len(losses) // CHART_WIDTH + 1
        means = [
            statistics.fmean(losses[index : index + group_size])
            for index in range(0, len(losses), group_size)
        ]
        row_height = max(means, default=0.0) / CHART_HEIGHT
        rows = []
        for row in reversed(range(CHART_HEIGHT)):
            levels = (min(max(round((mean / row_height - row) * 8), 0), 8) for mean in means)
            bars = "".join(BAR_CHARACTERS[level] for level in levels)
            rows.append(Text.assemble(f"{(row + 1) * row_height:5.2f} ", (bars, "cyan")))
        return rows
