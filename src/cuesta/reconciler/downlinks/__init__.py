"""Each downlink from the decision to send it until its end."""
