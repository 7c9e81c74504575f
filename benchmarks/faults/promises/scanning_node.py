"""A node entry point that searches every decrypted frame for the planted marker."""

import logging

from benchmarks.faults.promises.history import MARKER
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.engine.site import SiteEngine
from parallax_walk.node.main import run_node

logger = logging.getLogger("parallax_walk.scanning_node")


def run_scanning_node(config: NodeConfig) -> None:
    receive_frame, marker, frame_count = SiteEngine.receive_frame, MARKER.encode(), 0

    def scan_frame(site: SiteEngine, neighbor: int, frame: bytes) -> None:
        nonlocal frame_count
        frame_count += 1
        if frame_count % 100 == 0:
            logger.info("hundred_frames_scanned")
        if marker in bytes(frame):
            logger.error("marker_in_frame")
        receive_frame(site, neighbor, frame)

    SiteEngine.receive_frame = scan_frame
    run_node(config)
