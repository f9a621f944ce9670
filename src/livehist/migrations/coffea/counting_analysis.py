"""Stored queries of the releases that counted a processor's booleans. `LegacyRules` selects this class for them."""

from livehist.coffea.adapter import ProcessorAnalysis


class CountingProcessorAnalysis(ProcessorAnalysis):
    _marks_booleans = False
