"""Reads tracks, stimuli and grazing records, and transfers and steals the collars of two extra ranches."""

import time

from tests.promise_check.recorder.client import RanchClient, repeat_until_decided
from tests.promise_check.recorder.collars import CollarRunner
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock


def record_animal(client, dev_eui, is_final=False):
    """Record a collar's track and stimuli as the ranch of `client` gets them. 404 counts as no record."""
    for kind, resource in (("track", "positions"), ("stimuli", "stimuli")):
        sent_at, path = time.time(), f"/collars/{dev_eui}/{resource}"
        status, response = repeat_until_decided(lambda path=path: client.send_request("GET", path))
        assert status in (200, 404), f"GET {path}: status {status}: {response}"
        document = response if status == 200 else {"items": [], "total": None}
        client.write_record(kind, sent_at=sent_at, dev_eui=dev_eui, is_final=is_final, **document)


def poll_animals(client):
    while not client.run.are_collars_stopped.wait(3):
        record_animal(client, client.generator.choice(client.ranch.animals).dev_eui)


def record_final_animals(client, animals):
    for animal in animals:
        record_animal(client, animal.dev_eui, is_final=True)


def record_grazing(client):
    client.write_record(
        "grazing",
        items=client.call_api("GET", "/grazing-records")["items"],
        paddocks=client.call_api("GET", "/grazing-summary")["items"],
    )


class CollarTrader:
    def __init__(self, run):
        self.run, self.generator = run, run.create_generator("trader")
        ranches = [Ranch(run.deployment.cluster, (3, 2, 3, 3, 3, 3)) for _ in range(2)]
        self.clients = [RanchClient(run, ranch, f"trader {index}") for index, ranch in enumerate(ranches)]
        self.animals = ranches[0].animals + ranches[1].animals
        # The last two collars of each ranch stay in service, so that its herd keeps its fence.
        self.owners = {animal: client for client in self.clients for animal in client.ranch.animals[:-2]}
        for index, ranch in enumerate(ranches):
            self.move_herd(self.clients[index])
            run.start_thread(poll_animals, RanchClient(run, ranch, f"trader reader {index}"))
            for collar_index, animal in enumerate(ranch.animals):
                client = RanchClient(run, ranch, f"trader collar {index} {collar_index}")
                run.start_thread(
                    CollarRunner(client, animal, index == 1, run.deployment.servers[0]).run_collar
                )

    def run_operations(self):
        theft_count = 0
        while not self.run.is_settling.wait(self.generator.uniform(5, 20)):
            animal = self.generator.choice(list(self.owners))
            if theft_count < 3 and self.generator.random() < 0.3:
                theft_count += 1
                client, path = self.owners.pop(animal), f"/collars/{animal.dev_eui}/theft"
                client.send_operation("theft", "PUT", path, dev_eui=animal.dev_eui)
                self.move_herd(client)
            else:
                self.transfer_collar(animal)

    def move_herd(self, client):
        geometry = build_paddock(self.generator.randrange(3))
        client.send_operation("trader_edit", "POST", "/edits", {"herd_id": "cows", "geometry": geometry})

    def transfer_collar(self, animal):
        source, dev_eui = self.owners[animal], animal.dev_eui
        [destination] = [client for client in self.clients if client is not source]
        body = {"ranch_id": destination.ranch.ranch_id, "herd_id": "cows"}
        if source.send_operation("transfer", "POST", f"/collars/{dev_eui}/transfer", body, dev_eui=dev_eui):
            self.owners[animal] = destination
        for client in self.clients:
            record_animal(client, dev_eui)

    def record_final_state(self):
        for client in self.clients:
            record_final_animals(client, self.animals)
            client.write_record(
                "trader_final",
                stolen_collars=client.call_api("GET", "/collars?stolen=true")["items"],
                events=client.call_api("GET", "/events?limit=10000")["items"],
            )
