"""All SQL. Functions take a `Database` and return only replicated data.

Transactions acquire row locks in one order, so they cannot deadlock: ranches by id, collars by DevEUI,
contacts by DevEUI, event counters by ranch id. A ranch's lock also protects its herds, cohorts and rollouts.
"""
