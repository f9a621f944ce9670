"""Earlier versions of a query's plan."""
