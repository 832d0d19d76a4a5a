"""`cuesta ingress`: takes a network server's webhooks, and sends each to the owner of its ranch."""
