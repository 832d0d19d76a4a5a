"""Where a ranch's events are sent, and how far each destination has received them."""
