"""Earlier versions of an analysis. Its remaining chunks must run by the rules of those that are already saved."""

from typing import NamedTuple

from msgspec.structs import replace

from livehist.model.codec import decode
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.query_environment import QueryEnvironment

_COUNTING_CLASSES = {
    ("livehist.coffea.adapter", "ProcessorAnalysis"): (
        "livehist.migrations.coffea.counting_analysis",
        "CountingProcessorAnalysis",
    )
}


class LegacyRules(NamedTuple):
    """The top level of `unchecked_modules` may use withheld inputs, since the artifact has no `ExpectedImport`.

    With `refills_sets`, sets do not have the client's order. `replaced_classes` applies to the pickled analysis.
    """

    unchecked_modules: list[str]
    refills_sets: bool
    replaced_classes: dict[tuple[str, str], tuple[str, str]]


def decode_artifact(content: bytes) -> AnalysisArtifact:
    artifact = decode(content, AnalysisArtifact)
    if artifact.format_version != 3:
        return artifact
    attribute_names = [f".{name}" for name in artifact.explicit_names]  # It does not distinguish attributes.
    return replace(artifact, explicit_names=artifact.explicit_names + attribute_names)


def select_legacy_rules(artifact: AnalysisArtifact, environment: QueryEnvironment) -> LegacyRules:
    """The releases that counted a coffea processor's booleans did not send `client_directory`."""
    return LegacyRules(
        unchecked_modules=environment.imported_modules if artifact.format_version < 3 else [],
        refills_sets=artifact.format_version < 4,
        replaced_classes={} if environment.client_directory else _COUNTING_CLASSES,
    )
