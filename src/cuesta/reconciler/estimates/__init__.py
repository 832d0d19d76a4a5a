"""Predicts when each pending version will have reached its collars."""
