"""The bound of promise P5 under the `sweep` policy. docs/walk.md has the proof."""

from parallax_walk.walk.state import ROUTE_LENGTH


def get_max_gap_updates(member_count: int) -> int:
    """Return the most updates that a trainable site waits for, its own next update included.

    The count starts after the site's previous update, or when every holder's view has it as
    trainable again. `member_count` counts all sites that were members during the wait.
    """
    return max(2 * member_count - 1, member_count + ROUTE_LENGTH)


def get_max_gap_hops(member_count: int, max_path_hops: int, yield_count: int = 0) -> int:
    """Return the same bound in links crossed, if no handoff crosses more than `max_path_hops`.

    `yield_count` counts the yields during the wait, of which a turn causes at most two.
    """
    update_count = get_max_gap_updates(member_count)
    return (update_count + min(yield_count, 2 * update_count)) * max(1, max_path_hops)
