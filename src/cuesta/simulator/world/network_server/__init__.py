"""Models of The Things Stack and ChirpStack: sessions, downlink queues, scheduling and webhooks."""
