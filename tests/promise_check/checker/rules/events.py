"""Rules for the event log, its followers and its notifications."""

EVENT_FIELDS = ("sequence", "type", "occurred_at", "dev_eui")


def summarize_events(events):
    return [[event[name] for name in EVENT_FIELDS] for event in events]


def check_event_followers(history):
    """ST15: `after` and `Last-Event-ID` yield the final log, without a gap or a duplicate."""
    expected_events = summarize_events(history.final["events"])
    for kind in ("polled_event", "streamed_event"):
        actual_events = summarize_events(record["event"] for record in history.records[kind])
        details = f"{kind}: {len(actual_events)} events, {len(expected_events)} in the log"
        yield actual_events[: len(expected_events)] == expected_events, details


def check_release_events(history):
    """ST14: each release raises one `ranch_released`."""
    release_count = sum(each["name"] == "release" for each in history.saved_operations)
    event_count = len(history.list_events("ranch_released"))
    yield event_count == release_count, f"{event_count=} {release_count=}"


def check_notifications(history):
    """NOT3: the recipient gets each event of its types, except a `herd_ready` that NOT6 may drop."""
    sequences = {record["sequence"] for record in history.records["notification"]}
    for event in history.final["events"]:
        if event["type"] in history.setup["event_types"] and event["type"] != "herd_ready":
            yield event["sequence"] in sequences, event
