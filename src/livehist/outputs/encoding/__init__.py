"""The stored and transmitted form of partials, arrays and plain values."""
