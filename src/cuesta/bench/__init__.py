"""`cuesta bench`: an open-loop webhook load generator that verifies the final state of every collar."""
