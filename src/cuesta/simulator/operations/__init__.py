"""Random operations of a farmer, for scenarios and for the model-based test."""
