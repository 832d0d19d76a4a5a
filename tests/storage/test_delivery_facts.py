"""The progress of an edit reads only some of a collar's facts, which must give the result of all."""

from random import Random

from cuesta.domain.status import CollarFacts, get_delivery_state, may_still_switch
from cuesta.storage.progress import edit_progress

VALUES_BY_TYPE = {int: range(4), bool: (False, True)}
CONDITIONS = None, "not_receiving", "key_mismatch"


def test_the_delivery_facts_decide_the_state_of_an_assignment():
    generator, states = Random(1), set()
    for _ in range(20_000):
        types = CollarFacts.__annotations__.values()
        facts = CollarFacts(*(generator.choice(VALUES_BY_TYPE.get(each, CONDITIONS)) for each in types))
        values = [getattr(facts, name) for name in edit_progress._DELIVERY_FACTS]
        reduced = edit_progress._build_delivery_facts(values)
        version, is_due = generator.randrange(4), generator.random() < 0.5
        states.add(state := get_delivery_state(facts, version, is_due))
        assert get_delivery_state(reduced, version, is_due) == state
        assert may_still_switch(reduced, version, [1, 3]) == may_still_switch(facts, version, [1, 3])
    assert states == {"confirmed", "stored", "pending", "unreachable"}
