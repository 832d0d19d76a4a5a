"""Applies every rule to a history.

A rule is a function `check_*` of a module in `rules`. Its docstring names its promises, and it yields
(is_met, details) for each case that it checks.
"""

from dataclasses import dataclass, field

from tests.promise_check.checker.fleet_history import FleetHistory
from tests.promise_check.checker.history import IncompleteHistoryError, RanchHistory, group_records
from tests.promise_check.checker.release_model import ReleaseHistory
from tests.promise_check.checker.rules import (
    area_releases,
    cluster,
    delivery,
    escapes,
    events,
    grazing,
    groups,
    networks,
    plans,
    proofs,
    requests,
    status,
    stimuli,
    stolen_collars,
    tracks,
    views,
)

RANCH_RULE_MODULES = (requests, plans, delivery, status, escapes, events, proofs, grazing, networks, views)
FLEET_RULE_MODULES = (stimuli, tracks, stolen_collars)
# The pushed view must meet these too, with each message taken as a read of the collars and of the herds.
VIEW_RULES = (
    plans.check_herd_plans,
    plans.check_memberships,
    plans.check_readiness,
    escapes.check_shown_escapes,
    escapes.check_shown_returns,
)


@dataclass
class RuleResult:
    description: str
    check_count: int = 0
    violations: list = field(default_factory=list)


def list_rules(*modules):
    return [rule for module in modules for name, rule in vars(module).items() if name.startswith("check_")]


def evaluate_rules(records):
    """Return a `RuleResult` for each rule, by its name."""
    if not records or records[-1]["kind"] != "end":
        raise IncompleteHistoryError("the last record does not have the kind 'end'")
    by_kind, by_ranch = group_records(records, "kind"), group_records(records, "ranch_id")
    subjects = [
        ("cluster", by_kind, list_rules(cluster)),
        ("releases", ReleaseHistory(by_kind), list_rules(area_releases)),
        ("fleet", FleetHistory(by_kind), list_rules(*FLEET_RULE_MODULES)),
    ]
    for setup in by_kind["ranch"]:
        ranch_id, rules = setup["ranch_id"], list_rules(*RANCH_RULE_MODULES)
        rules += list_rules(groups) if setup["has_groups"] else []
        subjects.append((ranch_id, RanchHistory(by_ranch[ranch_id]), rules))
        view = RanchHistory(by_ranch[ranch_id])
        view.records.update(collars=view.records["view_collars"], herds=view.records["view_herds"])
        subjects.append((f"view of {ranch_id}", view, [*list_rules(status), *VIEW_RULES]))
    results = {}
    for subject_name, subject, rules in subjects:
        for rule in rules:
            result = results.setdefault(rule.__name__, RuleResult(rule.__doc__))
            for is_met, details in rule(subject):
                result.check_count += 1
                if not is_met:
                    result.violations.append(f"{subject_name}: {details}")
    return results
