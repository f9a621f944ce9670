"""The coffea adapter's objects in the pickles of earlier releases."""
