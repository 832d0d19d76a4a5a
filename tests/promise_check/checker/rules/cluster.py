"""Rules that need no ranch's model. Each takes all records, by kind."""


def check_revoked_tokens(records):
    """SEC4: a request that is sent after its token's revocation succeeds on no node."""
    revocation_times = {each["token_id"]: each["time"] for each in records["revocation"]}
    for use in records["token_use"]:
        if use["sent_at"] > revocation_times.get(use["token_id"], use["sent_at"]):
            yield not 200 <= use["status"] < 300, use


def check_skewed_nodes(records):
    """ST5: a node with a wrong clock answers 503."""
    for read in records["skewed_read"]:
        yield read["status"] == 503, read


def check_internal_errors(records):
    """P5, NET1: no write or webhook gets 500."""
    for record in records["attempt"] + records["webhook"]:
        yield record["status"] != 500, record


def check_refusals(records):
    """P5, API4: each error has a `code`, and each 429 and 503 has `Retry-After`."""
    for attempt in records["attempt"]:
        if attempt["status"] >= 400:
            yield attempt["code"] and (attempt["retry_after"] or attempt["status"] not in (429, 503)), attempt


def check_frame_counters(records):
    """No two group frames use one counter of one session, whichever nodes own the ranch."""
    payloads = {}
    for frame in records["group_frame"]:
        first_payload = payloads.setdefault((frame["session_id"], frame["frame_counter"]), frame["payload"])
        yield frame["payload"] == first_payload, frame


def check_network_isolation(records):
    """While one network's server is unreachable, the other network delivers a new fence."""
    for outage in records["network_outage"]:
        yield outage["is_delivered"], f"outage of {outage['network_id']} at {outage['time']}"


def check_outage_placement(records):
    """While one network's server is unreachable, no ranch changes its node."""
    for outage in records["network_outage"]:
        changes = outage["owners_after"].items() - outage["owners_before"].items()
        yield not changes, f"outage of {outage['network_id']} at {outage['time']}: {changes}"


def check_pending_releases(records):
    """A release that was answered as pending reaches the collar after a crash, without a further request."""
    for crash in records["release_crash"]:
        yield crash["was_fenced"] and crash["was_pending"] and crash["is_released"], crash
