"""A stored coffea processor keeps the merge rules of the release that stored its partial result."""

import hashlib

import numpy as np
import pytest
from msgspec.structs import replace

from livehist.model.codec import encode
from livehist.shipping.bundle import build_bundle
from livehist.shipping.query_environment import QueryEnvironment
from tests.unit.execution_fixtures import create_project  # noqa: F401


def test_booleans_are_counted_only_in_a_query_without_the_directory_of_its_client(project, monkeypatch):
    schema = pytest.importorskip("coffea.nanoevents").BaseSchema
    analysis = pytest.importorskip("livehist.coffea").ProcessorAnalysis(lambda events: {"flag": np.True_}, schema)
    assert str(project.compute_outputs(analysis)["flag"]) == "True"
    code, artifacts = build_bundle(analysis)
    digest = hashlib.sha256(content := encode(QueryEnvironment())).hexdigest()
    bundle = replace(code, environment_digest=digest), artifacts | {digest: content}
    monkeypatch.setattr("livehist.local.run.build_bundle", lambda *_: bundle)
    assert project.compute_outputs(analysis) == {"flag": 3}
