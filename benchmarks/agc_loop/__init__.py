"""The physics of the Analysis Grand Challenge's ttbar analysis as a compiled loop, against coffea and RDataFrame."""
