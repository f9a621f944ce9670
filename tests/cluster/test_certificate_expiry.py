import contextlib
import datetime
import http.client
import time

import pytest

import livehist
from livehist.client.settings import read_settings
from livehist.deploy import certificates
from livehist.deploy.hosting import start_configured_cluster
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import SiteSpec, Topology
from tests.cluster.etcd_cluster import HOST


@pytest.mark.parametrize(("lifetime_days", "warning_count"), [(59, 1), (61, 0)])
def test_nodes_and_clients_report_the_expiry(tmp_path, monkeypatch, caplog, lifetime_days, warning_count):
    monkeypatch.setattr(certificates, "_NODE_LIFETIME", datetime.timedelta(days=lifetime_days))
    sites = {"cern": SiteSpec(submaster=HOST, workers=[HOST], slot_count=1)}
    topology = Topology(sites=sites, masters=[HOST], metrics_host=HOST, state_directory=str(tmp_path / "state"))
    configs = initialize_cluster(topology, tmp_path / "config")
    expected_time = time.time() + lifetime_days * 86400
    settings = read_settings(tmp_path / "config/client.toml")
    with start_configured_cluster(tmp_path / "config", tmp_path / "run"):
        for _ in range(2):
            livehist.connect(settings.url, settings.token, settings.ca_file).close()
        with contextlib.closing(http.client.HTTPConnection(HOST, configs[0].metrics_port)) as connection:
            connection.request("GET", "/metrics")
            [sample] = [line for line in connection.getresponse() if b"node.pem" in line]
    assert float(sample.split()[-1]) == pytest.approx(expected_time, abs=60)
    assert caplog.text.count(f"master at {HOST} expires at") == warning_count
    for config in configs:
        assert (tmp_path / f"run/logs/{config.name}.log").read_text().count("node.pem expires at") == warning_count
