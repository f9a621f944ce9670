"""Code shipping: turns a client's analysis into a bundle that executors can load."""
