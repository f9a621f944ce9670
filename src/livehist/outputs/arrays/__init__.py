"""Arrays of exact sums, dense or in segments, and the array forms of moments and keys."""
