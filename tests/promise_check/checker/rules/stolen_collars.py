"""Rules for stolen collars. Each takes a `FleetHistory`. `check_track_losses` covers their tracks."""

from tests.promise_check.checker.values import parse_time


def check_stolen_lists(history):
    """P1: a ranch lists exactly the collars that it has marked as stolen."""
    for final in history.records["trader_final"]:
        thefts = [each for each in history.operations["theft"] if each["ranch_id"] == final["ranch_id"]]
        listed = {each["dev_eui"] for each in final["stolen_collars"] if each["stolen_at"]}
        yield listed == {each["target"]["dev_eui"] for each in thefts}, f"{final['ranch_id']}: {listed=}"


def check_stolen_events(history):
    """A stolen collar raises no events."""
    finals = history.records["trader_final"] + history.records["final"]
    events = [event for final in finals for event in final["events"]]
    for theft in history.operations["theft"]:
        later_events = [
            each
            for each in events
            if each["dev_eui"] == theft["target"]["dev_eui"]
            and parse_time(each["occurred_at"]) > theft["time"]
        ]
        yield not later_events, later_events


def check_stolen_fences(history):
    """A stolen collar gets no fence that its ranch saves after the theft."""
    for theft in history.operations["theft"]:
        dev_eui = theft["target"]["dev_eui"]
        later_versions = {
            each["response"]["version"]
            for each in history.operations["trader_edit"]
            if each["ranch_id"] == theft["ranch_id"] and each["sent_at"] > theft["time"]
        }
        versions = {
            each["version"]
            for each in history.records["enforcement"]
            if each["dev_eui"] == dev_eui and each["time"] > theft["time"]
        }
        yield not versions & later_versions, f"collar {dev_eui}: {versions=}"
