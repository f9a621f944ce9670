"""The control protocol between a parent and a child."""
