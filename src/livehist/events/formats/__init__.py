"""File metadata and the columns outside the indexed path, through uproot and pyarrow."""
