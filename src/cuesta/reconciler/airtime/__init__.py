"""What each gateway may still transmit: its duty cycle, its rate limit and its free intervals."""
