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
