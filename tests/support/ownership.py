from cuesta.node.membership.ownership import Ownership


def create_ownership(address, ranch_ids):
    """Return the view of a single node that knows of `ranch_ids`."""
    ownership = Ownership(address)
    ownership.add_ranches(ranch_ids)
    return ownership
