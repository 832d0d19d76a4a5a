"""The cues and pulses of each animal and day, and the alerts about an animal's welfare."""
