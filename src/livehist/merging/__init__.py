"""Large partials of masters and sub-masters, which merge processes hold and the daemons know only by handle."""
