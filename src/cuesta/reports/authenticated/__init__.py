"""The reports of protocol 3. Their tag proves the sender, and their counters prove the order."""
