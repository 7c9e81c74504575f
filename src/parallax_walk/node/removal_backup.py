"""Exchanges the time of the site's last `data remove` between its files and its neighbors."""

import logging
from functools import partial
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.engine.reservations.removal_times import RemovalTimeKeeper
from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ParallaxError
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.notes.withdrawals.removal_times import RemovalTimeReader, store_reported_time
from parallax_walk.notes.withdrawals.site_files import get_withdrawals_path

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0


def start_removal_backup(config: NotesConfig, site: SiteEngine, scheduler: Scheduler) -> None:
    """Call it before the links start. The trainer refuses notes that lack a reported removal."""
    keeper = RemovalTimeKeeper(site.context, site.replica, site.neighbors)
    site.link_listeners.append(keeper.send_to_neighbor)
    if config.directory is None:
        return
    list_path = get_withdrawals_path(config)
    reader = RemovalTimeReader(Path(config.directory), list_path)

    def announce_time(time_ms: int | ParallaxError) -> None:
        if isinstance(time_ms, int):
            keeper.announce_removal(time_ms)
        scheduler.call_later(POLL_INTERVAL_S, poll_files)

    def poll_files() -> None:
        scheduler.start_daemon_job(reader.read_time_ms, announce_time)

    def store_time(time_ms: int) -> None:
        def check_write(error: ParallaxError | None) -> None:
            if error is not None:
                logger.warning("removal_time_not_stored", extra={"fields": {"error": str(error)}})
                scheduler.call_later(10 * POLL_INTERVAL_S, partial(store_time, time_ms))

        # The state's writes share this queue, so the site rejoins only after this one.
        site.context.host.disk.run_io(partial(store_reported_time, list_path, time_ms), check_write)

    keeper.on_report = store_time
    poll_files()
