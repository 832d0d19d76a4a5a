"""People, their devices, and the record of changes to their access (journal/people-and-devices.md).

A row of `tokens` gives one device of one person a role in one ranch, or in the cooperative's staff if its
`ranch_id` is None. A device that works in several ranches has a row in each, with the same secret. No row
refers to another ranch, so an owner can neither see nor affect what a person may do elsewhere.
"""
