"""Words a ranch's events, and sends them to email, push and chat services and to signed webhooks."""
