"""Configuration and process management."""
