"""The tables and file formats of skims and friends."""
