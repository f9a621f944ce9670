"""Uneven data and open traffic, on one machine or on many. Every result is checked."""
