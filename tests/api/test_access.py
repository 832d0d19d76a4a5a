"""Authentication and ranch isolation, over every operation of the OpenAPI document."""

import itertools
from urllib.parse import quote

import pytest

from cuesta.protocol.report import Containment
from cuesta.schema.features import COLLECTION_PATHS, FeatureRequest
from cuesta.schema.notifications import DestinationRequest
from tests.support.api import (
    EAST_PADDOCK,
    HERD_ID,
    WEST_PADDOCK,
    assert_problem,
    collect_items,
    create_sample_ranch,
    join_by_invitation,
)
from tests.support.paddock_files import make_geojson

SHARED_PATH_STATUSES = {
    "/v1/identity": 200,
    "/v1/identity/devices": 200,
    "/v1/identity/devices/{token_id}": 404,
    "/v1/identity/invitations": 201,
    "/v1/proof-key": 200,
    "/v1/identity/sign-out": 200,
    "/v1/invitation": 401,
    "/v1/invitation/accept": 401,
}
# The operations are listed by id. Every other operation needs a viewer if its method is GET, and otherwise a
# farmer.
OPERATIONS_BY_ROLE = {
    "viewer": {"invite_own_device", "revoke_own_device", "sign_out"},
    "owner": {
        "create_token",
        "create_invitation",
        "list_tokens",
        "revoke_token",
        "list_people",
        "set_role",
        "remove_person",
        "list_access_log",
        "rotate_collar_key",
        "put_track_settings",
    },
    "observer": {
        "list_ranches",
        "list_releases",
        "get_cooperative_release",
        "list_fenced_collars",
        "get_dawn",
        "list_gateways",
        "get_forecast",
        "list_nodes",
        "list_networks",
        "get_network",
        "get_network_health",
        "get_group_signing_key",
        "search_collars",
        "summarize_fleet_inventory",
        "export_fleet_inventory",
        "list_cooperative_events",
        "stream_cooperative_events",
    },
    "operator": {
        "put_gateway",
        "start_forecast",
        "transfer_collar",
        "start_release",
        "extend_release",
        "undo_cooperative_release",
        "end_release_hazard",
        "import_release_area",
    },
    "manager": {
        "put_destination",
        "list_cooperative_destinations",
        "put_cooperative_destination",
        "update_cooperative_subscription",
        "request_cooperative_test_message",
        "delete_cooperative_destination",
        "put_network",
        "delete_network",
        "create_webhook_token",
        "revoke_previous_webhook_token",
        "import_cooperative",
        "rotate_group_signing_key",
        "create_staff_token",
        "create_staff_invitation",
        "revoke_staff_token",
        "list_staff",
        "set_staff_role",
        "remove_staff_member",
        "list_cooperative_access_log",
    },
    "administrator": {"list_collar_keys"},
}
# The destination of `other_ids` belongs to none of the callers.
OPERATIONS_BY_ROLE["owner"] |= {"update_subscription", "request_test_message", "delete_destination"}
INCLUDED_ROLES = {
    "viewer": {"viewer"},
    "farmer": {"viewer", "farmer"},
    "owner": {"viewer", "farmer", "owner"},
    "observer": {"viewer", "observer"},
    "operator": {"viewer", "farmer", "observer", "operator"},
    "manager": {"viewer", "farmer", "owner", "observer", "operator", "manager"},
}
PRIVATE_NAME = "Private name"


@pytest.fixture
async def operations(server):
    paths = (await server.send_request("GET", "/openapi.json", token=None)).json["paths"]
    return {(method.upper(), path): paths[path][method] for path in paths for method in paths[path]}


@pytest.fixture
async def other_ids(other_ranch):
    """Fill the other ranch with one of everything, and return the ids by the name of their parameter."""
    edit = await other_ranch.move_herd()
    await other_ranch.acknowledge_edit(edit)
    dev_eui = other_ranch.dev_euis[0]
    await other_ranch.send_request("PATCH", f"/collars/{dev_eui}", {"animal_id": PRIVATE_NAME})
    await other_ranch.report_contact(dev_eui, reported_version=edit.version, containment=Containment.ESCAPED)
    for kind in COLLECTION_PATHS:
        await other_ranch.client.put_feature(
            kind, "f", FeatureRequest(name=PRIVATE_NAME, geometry=WEST_PADDOCK)
        )
    await other_ranch.admin.notifications.put_destination("d", DestinationRequest(url="http://127.0.0.1/a"))
    (token,) = await collect_items(other_ranch.admin.list_tokens())
    return {
        "ranch_id": other_ranch.id,
        "edit_id": edit.id,
        "change_id": edit.changes.id,
        "dev_eui": dev_eui,
        "herd_id": HERD_ID,
        "feature_id": "f",
        "forecast_id": "latest",
        "destination_id": "d",
        "gateway_id": "hill",
        "network_id": "default",
        "release_id": "missing",
        "token_id": token.id,
        "person_id": token.person_id,
        "file_format": "kml",
    }


def build_requests(operation, template, ids, is_stream_read=False):
    """Return (path, body) pairs that name the other ranch's objects. One or more fit the operation."""
    dev_eui = ids["dev_eui"]
    queries, bodies = [""], [None]
    template = template.replace("positions.{file_format}", "positions.gpx")
    if template.endswith(("/proof", "/proof.html")):
        queries = [
            f"?edit_id={ids['edit_id']}",
            f"?dev_eui={dev_eui}",
            f"?animal_id={quote(PRIVATE_NAME.upper())}",
        ]
    elif template.endswith("/sign-out"):
        queries = ["?dry_run=true"]  # The test needs the token for its further requests.
    elif template.endswith("/stream") and not is_stream_read:
        queries = ["?after=-1"]  # This query is refused after authorization. A stream lasts 30 s.
    elif template.endswith("/imports/paddocks"):
        queries, bodies = ["?filename=a.geojson&replace=true"], [make_geojson({"f": EAST_PADDOCK})]
    elif template.endswith("/imports/release-area"):
        queries, bodies = ["?filename=a.geojson"], [make_geojson({"f": EAST_PADDOCK})]
    elif template.endswith("/imports/collars"):
        bodies = [f"dev_eui,herd_id\n{dev_eui},taken\n".encode()]
    elif operation.get("requestBody", {}).get("required"):
        paddock_move = {"herd_id": HERD_ID, "paddock_id": "f", "activate_at": "2090-01-01T00:00:00Z"}
        schema = operation["requestBody"]["content"]["application/json"]["schema"]
        bodies = {
            "RanchRequest": [{"name": "changed"}],
            "GatewayRequest": [{"name": "changed"}],
            "DestinationRequest": [{"url": "http://127.0.0.1/b"}],
            "NetworkRequest": [{"dialect": "tts", "url": "http://127.0.0.1:1", "region": "EU868"}],
            "ForecastRequest": [{}],
            "CooperativeReleaseRequest": [{"ranch_ids": [ids["ranch_id"]]}],
            "ReleaseTarget": [{}],
            "Subscription": [{"event_types": []}],
            "TokenRequest": [{"name": "changed"}],
            "StaffTokenRequest": [{"name": "changed"}],
            "RoleRequest": [{"role": "viewer"}],
            "StaffRoleRequest": [{"role": "observer"}],
            "FeatureRequest": [{"name": "changed", "geometry": EAST_PADDOCK}],
            "CollarUpdate": [{"herd_id": "taken"}],
            "CollarReplacement": [{"dev_eui": dev_eui}],
            "CollarTransfer": [{"ranch_id": ids["ranch_id"], "herd_id": "taken"}],
            "RegistrationRequest": [{"collars": [{"dev_eui": dev_eui, "herd_id": "taken"}]}],
            "EditRequest": [{"dev_euis": [dev_eui], "geometry": EAST_PADDOCK}, paddock_move],
            "TransitMoveRequest": [paddock_move],
            "PlanRequest": [{"moves": [{"id": ids["edit_id"], "activate_at": "2090-01-01T00:00:00Z"}]}],
            "RejoinRequest": [{"dev_euis": [dev_eui]}],
            "HerdCreation": [{"id": "taken", "dev_euis": [dev_eui]}],
            "HerdJoin": [{"dev_euis": [dev_eui]}],
            "HerdMerge": [{"herd_ids": ["taken"]}],
            "TrackSettingsRequest": [{"retention_days": 60}],
            "HerdRename": [{"id": HERD_ID}],
            "StripRequest": [{"count": 2, "bearing_deg": 0}],
        }[schema.get("title") or schema["$ref"].rpartition("/")[2]]
    return [(template.format(**ids) + query, body) for query, body in itertools.product(queries, bodies)]


async def dump_ranch(ranch):
    """Return the ranch's rows in every table, without the columns that a permitted read can set."""
    tables = await ranch.database.fetch(
        """SELECT table_name FROM information_schema.columns NATURAL JOIN information_schema.tables
        WHERE column_name = 'ranch_id' AND table_type = 'BASE TABLE'"""
    )
    query = "SELECT to_jsonb(t) - 'last_used_at' - 'stream_sequence' FROM {} t WHERE ranch_id = $1 ORDER BY 1"
    return {name: await ranch.database.fetch(query.format(name), ranch.id) for (name,) in tables}


@pytest.mark.parametrize("token", [None, "cuesta_unknown", "w" * 16])
async def test_every_operation_requires_a_valid_token(server, operations, other_ids, token):
    for method, template in operations:
        reply = await server.send_request(method, template.format(**other_ids), token=token)
        assert_problem(reply, 401, "unauthorized")
        assert reply.headers["WWW-Authenticate"] == "Bearer"


@pytest.mark.parametrize(
    ("role", "second_ranch"),
    [("viewer", None), ("farmer", None), ("owner", None), ("owner", "third"), ("farmer", "former")],
)
async def test_a_ranch_token_reads_and_changes_nothing_of_another_ranch(
    server, operations, ranch, other_ranch, other_ids, role, second_ranch
):
    token = (await ranch.admin.create_token("Ana", role)).token
    if second_ranch == "third":
        async with create_sample_ranch(server) as third_ranch:
            token = (await join_by_invitation(server, third_ranch, "owner", token, "Ana"))["token"]
    elif second_ranch == "former":
        access = await join_by_invitation(server, other_ranch, "owner", token, "Ana")
        await other_ranch.admin.people.remove_person(access["person_id"])
        token = access["token"]
    rows_before = await dump_ranch(other_ranch)
    assert all(rows_before[table] for table in ("collars", "edits", "receipts", "map_features", "events"))
    for (method, template), operation in operations.items():
        for path, body in build_requests(
            operation, template, other_ids, is_stream_read=(role, second_ranch) == ("owner", None)
        ):
            reply = await server.send_request(method, path, body, token=token)
            assert reply.status == SHARED_PATH_STATUSES.get(template, 403), (method, path)

            # This puts the other ranch's ids under the token's own ranch, and in the body for its own collar.
            own_path = path.replace(f"/{other_ranch.id}", f"/{ranch.id}")
            for variant in {own_path, own_path.replace(f"/{other_ids['dev_eui']}", f"/{ranch.dev_euis[0]}")}:
                reply = await server.send_request(method, variant, body, token=token)
                assert reply.status < 500
                assert PRIVATE_NAME not in reply.text
                for name in ("edit_id", "change_id", "dev_eui", "token_id"):
                    assert reply.status >= 400 or other_ids[name] not in variant + reply.text, (
                        method,
                        variant,
                    )
    assert await dump_ranch(other_ranch) == rows_before


def get_required_role(method, operation):
    roles = (role for role, ids in OPERATIONS_BY_ROLE.items() if operation["operationId"] in ids)
    return next(roles, "viewer" if method == "GET" else "farmer")


@pytest.mark.parametrize(
    ("roles", "role_elsewhere"),
    [
        *(([role], None) for role in INCLUDED_ROLES),
        (["viewer"], "owner"),
        (["farmer"], "owner"),
        (["owner"], "viewer"),
        (["observer"], "owner"),
        (["owner", "observer"], None),
        (["owner", "operator"], None),
    ],
    ids=str,
)
async def test_each_operation_is_open_to_exactly_the_roles_that_need_it(
    server, operations, ranch, other_ranch, other_ids, roles, role_elsewhere
):
    token = role_elsewhere and (await join_by_invitation(server, ranch, role_elsewhere))["token"]
    for role in roles:
        token = (await join_by_invitation(server, other_ranch, role, token))["token"]
    included_roles = set().union(*(INCLUDED_ROLES[role] for role in roles))
    assert (await server.send_request("POST", "/v1/identity/invitations", token=token)).status == 201
    rows_before = await dump_ranch(other_ranch)
    del operations["POST", "/v1/invitation/accept"], operations["POST", "/v1/identity/invitations"]
    for (method, template), operation in operations.items():
        is_closed = get_required_role(method, operation) not in included_roles
        for path, body in build_requests(operation, template, other_ids):
            reply = await server.send_request(method, path, body, token=token)
            assert reply.status < 500 and (reply.status == 403) == is_closed, (
                operation["operationId"],
                reply,
            )
    assert (await dump_ranch(other_ranch) == rows_before) == ("farmer" not in included_roles)


async def test_a_ranch_token_cannot_administer_its_own_ranch(ranch):
    for method, path, body in [
        ("PUT", "", {"name": "La Loma", "queue_limit": 99_999}),
        ("GET", "/collar-keys", None),
    ]:
        assert_problem(await ranch.send_request(method, path, body), 403, "forbidden", "requires the role")


async def test_a_token_is_stored_hashed_and_fails_once_revoked(ranch):
    stored_rows = str((await dump_ranch(ranch))["tokens"])
    assert ranch.token.removeprefix("cuesta_") not in stored_rows
    assert ranch.token.encode().hex() not in stored_rows
    (token,) = await collect_items(ranch.admin.list_tokens())
    await ranch.admin.revoke_token(token.id)
    assert_problem(await ranch.send_request("GET", ""), 401, "unauthorized", "revoked")
