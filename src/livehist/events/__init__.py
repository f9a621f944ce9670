"""Reading events: byte sources, the basket index, decoders and the lazy `events` array."""
