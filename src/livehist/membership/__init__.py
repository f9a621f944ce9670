"""Pools: workers that join with a token, usually as batch jobs, and leave without a trace."""
