"""A cyclic walk on Flower's legacy gRPC API: each round trains one client and keeps its weights.

Arguments: SITE_COUNT ROUND_COUNT ADAPTER_MB VISIT_S VISIT_FILE
"""

import multiprocessing
import socket
import sys

import flwr
from flwr.common import FitIns, ndarrays_to_parameters
from visit import create_weights, run_visit


class CyclicStrategy(flwr.server.strategy.FedAvg):
    """Passes the serialized weights on unchanged, with no averaging and no evaluation."""

    def configure_fit(self, server_round, parameters, client_manager):
        client_manager.wait_for(self.min_available_clients)
        clients = list(client_manager.all().values())
        return [(clients[server_round % len(clients)], FitIns(parameters, {}))]

    def aggregate_fit(self, server_round, results, failures):
        return results[0][1].parameters, {}

    def configure_evaluate(self, server_round, parameters, client_manager):
        return []


class Site(flwr.client.NumPyClient):
    def __init__(self, visit_s, visit_file):
        self.visit_s = visit_s
        self.visit_file = visit_file

    def fit(self, parameters, config):
        return [run_visit(parameters[0], self.visit_s, self.visit_file)], 1, {}


def run_client(address, visit_s, visit_file):
    client = Site(visit_s, visit_file).to_client()
    flwr.client.start_client(server_address=address, client=client, insecure=True)


def main():
    site_count, round_count = map(int, sys.argv[1:3])
    adapter_mb, visit_s = map(float, sys.argv[3:5])
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
    for _ in range(site_count):
        multiprocessing.get_context("spawn").Process(
            target=run_client, args=(address, visit_s, sys.argv[5]), daemon=True
        ).start()
    flwr.server.start_server(
        server_address=address,
        config=flwr.server.ServerConfig(num_rounds=site_count * round_count),
        strategy=CyclicStrategy(
            min_available_clients=site_count,
            initial_parameters=ndarrays_to_parameters([create_weights(adapter_mb)]),
        ),
    )


if __name__ == "__main__":
    main()
