"""Histogram fills whose cost follows the bins that they touch. See journal/fill-cost.md."""
