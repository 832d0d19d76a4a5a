"""Import of paddocks, hazards and water points: read, split into parts, propose, match with the ranch."""
