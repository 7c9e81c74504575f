"""NVIDIA FLARE's client-controlled cyclic workflow in its simulator, one process per site.

Arguments: SITE_COUNT ROUND_COUNT ADAPTER_MB VISIT_S VISIT_FILE
"""

import sys
from pathlib import Path

from flare_components import InitialModelPersistor, VisitExecutor
from nvflare.app_common.ccwf import CyclicClientController, CyclicServerController
from nvflare.app_common.ccwf.comps.simple_model_shareable_generator import (
    SimpleModelShareableGenerator,
)
from nvflare.job_config.api import FedJob

# The default of 1 s between polls for a received model would dominate every handoff.
LEARN_TASK_CHECK_INTERVAL_S = 0.001


def main():
    site_count, round_count = map(int, sys.argv[1:3])
    adapter_mb, visit_s = map(float, sys.argv[3:5])
    job = FedJob(name="cyclic", min_clients=site_count)
    job.to_server(
        CyclicServerController(num_rounds=round_count, starting_client="site-1", private_p2p=False)
    )
    job.to_clients(InitialModelPersistor(adapter_mb), id="persistor")
    job.to_clients(SimpleModelShareableGenerator(), id="shareable_generator")
    job.to_clients(
        CyclicClientController(learn_task_check_interval=LEARN_TASK_CHECK_INTERVAL_S),
        tasks=["cyclic_*"],
    )
    job.to_clients(VisitExecutor(visit_s, sys.argv[5]), tasks=["train"])
    workspace = Path(sys.argv[5]).with_name("workspace")
    job.simulator_run(
        str(workspace), n_clients=site_count, threads=site_count, log_config="WARNING"
    )


if __name__ == "__main__":
    main()
