"""Live plots in a browser and in Jupyter."""
