"""The stages of a network server event, in order.

1. `endpoint` authenticates and parses the request, and `priorities` classifies it. This normally happens in
   an ingress, which sends the result to a node over one of its `connections`.
2. `admission` releases it from the node's `queue`.
3. `forwarding` finds the collar's ranch, with `directory` if the URL names another, and that ranch's owner.
4. `ingestion` gives the event to the ranch's reconciler.
5. `receipts` and `downlinks` carry out the reconciler's commands, concurrently.
"""
