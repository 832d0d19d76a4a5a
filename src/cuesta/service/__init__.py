"""What the API, the node and the ingress share."""
