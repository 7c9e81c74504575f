"""The components that FLARE loads in each site's process."""

from nvflare.apis.dxo import DXO, DataKind, from_shareable
from nvflare.apis.executor import Executor
from nvflare.app_common.abstract.model import make_model_learnable
from nvflare.app_common.abstract.model_persistor import ModelPersistor
from visit import create_weights, run_visit


class VisitExecutor(Executor):
    def __init__(self, visit_s: float, visit_file: str):
        super().__init__()
        self.visit_s = visit_s
        self.visit_file = visit_file

    def execute(self, task_name, shareable, fl_ctx, abort_signal):
        weights = from_shareable(shareable).data["weights"]
        updated = run_visit(weights, self.visit_s, self.visit_file)
        return DXO(DataKind.WEIGHTS, {"weights": updated}).to_shareable()


class InitialModelPersistor(ModelPersistor):
    """Creates the initial weights and stores nothing, so that no handoff waits for a disk."""

    def __init__(self, adapter_mb: float):
        super().__init__()
        self.adapter_mb = adapter_mb

    def load_model(self, fl_ctx):
        return make_model_learnable({"weights": create_weights(self.adapter_mb)}, {})

    def save_model(self, model, fl_ctx):
        pass
