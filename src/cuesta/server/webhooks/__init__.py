"""The stages of a network server event, from its request to its receipts and downlinks."""
