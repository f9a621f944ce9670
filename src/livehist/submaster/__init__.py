"""The sub-master: it issues packets to a site's workers and logs their merged partials."""
