"""Collars that report through either network, and the manager who moves their ranches between the two."""

import time
import uuid

from tests.promise_check.recorder.area_releases import StaffClient
from tests.promise_check.recorder.client import RanchClient
from tests.promise_check.recorder.collars import CollarRunner
from tests.promise_check.recorder.network_servers import ChirpStackServer

MAX_REJOIN_DELAY_S = 40
MOVE_TIMEOUT_S = 400
TOKEN_PROPAGATION_S = 2  # The manual promises "about a second".
TOKEN_OVERLAP_S = 5  # A webhook that was sent with the previous token has timed out by then.


class RoamingRunner(CollarRunner):
    """Sends a tenth of its uplinks only through the other network, and inspects that network's queue."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.rejoin_at, self.is_ranch_moving = None, False

    def exchange_frames(self):
        other_server = self.run.deployment.get_other_server(self.server)
        if self.rejoin_at and time.time() >= self.rejoin_at:
            self.rejoin_at, self.server, other_server = None, other_server, self.server
            self.animal.start_session()
        self.client.write_record(
            "other_queue",
            dev_eui=self.animal.dev_eui,
            network_id=other_server.network_id,
            has_downlink=other_server.pop_downlink(self.animal) is not None,
        )
        if self.is_ranch_moving or not self.draw_event(0.1):
            super().exchange_frames()
            return
        uplink = self.build_uplink()
        self.record_state()
        self.post_uplink(other_server, uplink, self.record_report(other_server, uplink))


class ManagerClient(RanchClient):
    """Its operations change no plan, so they have a kind of their own."""

    def write_record(self, kind, **fields):
        super().write_record("network_operation" if kind == "operation" else kind, **fields)


def move_ranch(client, runners):
    """Move the ranch to the other network and back, with the steps of docs/operator/networks.md."""
    run, generator, server = client.run, client.generator, runners[0].server
    while not run.is_settling.wait(generator.uniform(15, 45)):
        server = run.deployment.get_other_server(server)
        for runner in runners:
            runner.is_ranch_moving = True
        assert client.send_operation("move", "PUT", "", {"network_id": server.network_id})
        for runner in runners:
            runner.rejoin_at = time.time() + generator.uniform(0, MAX_REJOIN_DELAY_S)
        deadline = time.time() + MOVE_TIMEOUT_S
        while not read_move_completion(client) or any(runner.rejoin_at for runner in runners):
            assert time.time() < deadline, f"moved_collar_count is incomplete after {MOVE_TIMEOUT_S} s"
            time.sleep(1)
        assert client.send_operation("move_end", "PUT", "", {"previous_network_id": None})
        for runner in runners:
            runner.is_ranch_moving = False


def replace_token(run):
    """Replace the second network's webhook token, with the steps of docs/operator/networks.md."""
    server = run.deployment.servers[1]
    staff = StaffClient(run, f"/v1/networks/{server.network_id}/webhook-tokens")
    revoked_server, token_id = ChirpStackServer(server.mock, None, server.token), uuid.uuid4().hex
    new_token = staff.call_api("POST", "")["webhook_token"]
    time.sleep(TOKEN_PROPAGATION_S)
    server.token = new_token
    time.sleep(TOKEN_OVERLAP_S)
    staff.call_api("DELETE", "/previous")
    time.sleep(TOKEN_PROPAGATION_S)
    run.write_record("revocation", None, token_id=token_id)
    runner, sent_at = run.probes[1].runner, time.time()
    status = runner.post_webhook(revoked_server, *server.encode_uplink(runner.sent_uplinks[0][1]))
    run.write_record("token_use", None, token_id=token_id, sent_at=sent_at, status=status)


def read_move_completion(client):
    """Return whether `cuesta networks finish-move` would end the move."""
    sent_at, ranch = time.time(), client.call_api("GET", "")
    is_complete = (ranch["moved_collar_count"] or 0) >= ranch["collar_count"]
    client.write_record("move_read", sent_at=sent_at, is_complete=is_complete)
    return is_complete
