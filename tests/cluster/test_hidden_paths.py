import pytest

import livehist
from livehist.deploy.config import load_config


def test_setting_adds_to_the_paths_that_a_local_cluster_hides(tmp_path):
    settings = {role: {"hidden_paths": [tmp_path / "token"]} for role in ("worker", "submaster")}
    with livehist.LocalCluster({"cern": tmp_path}, 1, node_settings=settings) as cluster:
        secret_directory = str(cluster.get_node("master-0").config_path.parents[2])
        for node in cluster.nodes:
            if node.role != "master":
                assert {str(tmp_path / "token"), secret_directory} <= set(load_config(node.config_path).hidden_paths)


def test_single_path_is_refused(tmp_path):
    with pytest.raises(livehist.InvalidRequestError, match="must be a list"):
        livehist.LocalCluster({"cern": tmp_path}, 1, node_settings={"worker": {"hidden_paths": "/token"}})
