"""`livehist cluster init`: writes everything that the machines of a topology need."""

import logging
import os
from collections.abc import Collection
from pathlib import Path

import msgspec

from livehist.deploy.config import MasterConfig, NodeConfig, SiteNodeConfig, decode_config
from livehist.deploy.config_directory import ConfigDirectory
from livehist.deploy.edited_settings import merge_edited_settings
from livehist.deploy.topology import Topology, TopologyPlanner
from livehist.errors import InvalidRequestError
from livehist.migrations.deploy.generated_configs import migrate_generated_configs
from livehist.transport.addresses import split_address

logger = logging.getLogger(__name__)

_SYSTEMD_UNIT = """\
[Unit]
Description=livehist {name}
Wants=network-online.target
After=network-online.target remote-fs.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStartPre=:+/usr/bin/install -d -m 700 -o {user} {state_directory}
ExecStart={executable} {role} --config {config_path}
Restart=always
RestartSec=1
KillMode=mixed
TimeoutStopSec=30
OOMPolicy=continue
LimitNOFILE=524288
NoNewPrivileges=yes
# Cloud metadata services, which would give the machine's credentials to any analysis.
IPAddressDeny=169.254.0.0/16 fd00:ec2::254 fd20:ce::254 fe80::a9fe:a9fe

[Install]
WantedBy=multi-user.target
"""


def initialize_cluster(
    topology: Topology,
    output_directory: Path,
    base_directory: Path = Path(),
    revoked_names: Collection[str] = (),
    only_names: Collection[str] = (),
) -> list[NodeConfig]:
    """Write client.toml and nodes/NAME/, with node.toml, certificates and a systemd unit, for every node.

    A node's directory is self-contained and can be moved. Relative paths in `topology` are relative to
    `base_directory`. A repeated call keeps the authorities, the admin token, the masters, the nodes' names and the
    edits of node.toml. It revokes the certificates of the nodes that `topology` no longer has on their hosts, and the
    previous ones of `revoked_names`. With `only_names`, it writes and returns only those nodes.
    """
    try:
        topology = msgspec.convert(msgspec.to_builtins(topology), Topology)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid topology: {error}") from error
    directory = ConfigDirectory(output_directory)
    migrate_generated_configs(directory)
    # The last four are relative to a node's directory, for machines that receive the whole output directory.
    hidden_paths = [topology.install_directory, "../../nodes", "../../secrets", "../../generated", "../../client.toml"]
    # Release 188a457 did not record what it generated.
    previous_configs = list(map(decode_config, directory.list_generated_paths() or directory.list_config_paths()))
    if not previous_configs and directory.client_settings_path.exists():
        logger.warning(
            "%s has no record of its nodes; compare the names and addresses with the installed ones", directory.path
        )
    is_token_new = not (directory.path / "secrets" / "admin_token").exists()
    generated_configs = TopologyPlanner(topology, base_directory, previous_configs).build_configs(
        directory.load_secret("admin_token"), hidden_paths
    )
    _check_masters(directory, topology, previous_configs, generated_configs)
    previous_names = _map_moved_masters(directory, previous_configs, generated_configs)
    configs = [
        _apply_edits(directory, item, previous_names.get(item.name, item.name), is_token_new)
        for item in generated_configs
    ]
    configs = _hide_edited_paths(configs, generated_configs)
    if unknown_names := sorted(set(only_names) - {config.name for config in generated_configs}):
        raise InvalidRequestError(f"the topology has no node {unknown_names[0]!r}")
    _revoke_nodes(directory, previous_configs, generated_configs, revoked_names, only_names)
    obsolete_paths = set() if only_names else {*directory.list_config_paths(), *directory.list_generated_paths()}
    selected = [
        pair for pair in zip(configs, generated_configs, strict=True) if not only_names or pair[1].name in only_names
    ]
    for config, generated in selected:
        config_path = directory.write_node(config, generated.name)
        generated_path = directory.write_generated_config(generated)
        unit = _build_systemd_unit(topology, generated)  # Root must not prepare the parents of an edited directory.
        config_path.with_name(f"livehist-{generated.name}.service").write_text(unit)
        obsolete_paths -= {config_path, generated_path}
    for config_path in obsolete_paths:
        config_path.rename(config_path.with_suffix(".removed"))
    directory.write_client_settings(next(config for config in configs if isinstance(config, MasterConfig)))
    return [config for config, _ in selected]


def _find_current_or_removed(path: Path) -> Path | None:
    return next(filter(Path.exists, (path, path.with_suffix(".removed"))), None)


def _apply_edits(directory: ConfigDirectory, generated: NodeConfig, name: str, is_token_new: bool) -> NodeConfig:
    """Keep the edits of the node `name`. A node that returns to the topology has the edits from before its removal."""
    previous_path = _find_current_or_removed(directory.get_generated_path(name))
    if (path := _find_current_or_removed(directory.path / "nodes" / name / "node.toml")) is None:
        if previous_path is not None:
            logger.warning("nodes/%s/node.toml was absent; repeat any edits that its installed copy has", name)
        return generated
    previous = decode_config(previous_path) if previous_path else None
    return merge_edited_settings(path, decode_config(path), previous, generated, is_token_new)


def _hide_edited_paths(configs: list[NodeConfig], generated_configs: list[NodeConfig]) -> list[NodeConfig]:
    """Hide each private path that an edit has moved from the nodes of its host.

    Other hosts may share its file system, or use that path otherwise. They hide it if it has the node's name.
    """
    edits = [
        (config, path if path.startswith("~") else os.path.join("..", generated.name, path), config.name in path)
        for config, generated in zip(configs, generated_configs, strict=True)
        for path in config.list_private_paths()
        if path not in generated.list_private_paths()
    ]

    def hide_paths(config: SiteNodeConfig) -> NodeConfig:
        host = split_address(config.address)[0]
        paths = [path for owner, path, is_unique in edits if is_unique or split_address(owner.address)[0] == host]
        return msgspec.structs.replace(config, hidden_paths=list(dict.fromkeys([*config.hidden_paths, *paths])))

    return [hide_paths(config) if isinstance(config, SiteNodeConfig) else config for config in configs]


def _list_master_names(configs: list[NodeConfig]) -> list[str]:
    """Return them in the order of the topology's `masters`."""
    masters = [config for config in configs if isinstance(config, MasterConfig)]
    return [master.name for master in sorted(masters, key=lambda item: item.master_addresses.index(item.address))]


def _map_moved_masters(
    directory: ConfigDirectory, previous_configs: list[NodeConfig], configs: list[NodeConfig]
) -> dict[str, str]:
    """Return the previous name of each master that has moved to another host, if its edits can be told."""
    old, new = map(_list_master_names, (previous_configs, configs))
    pairs = zip([name for name in new if name not in old], [name for name in old if name not in new], strict=False)
    return {name: previous for name, previous in pairs if directory.get_generated_path(previous).exists()}


def _check_masters(
    directory: ConfigDirectory, topology: Topology, previous_configs: list[NodeConfig], configs: list[NodeConfig]
) -> None:
    """A master's state directory follows from its name, and etcd stores its members' addresses."""
    previous, masters = ([c for c in items if isinstance(c, MasterConfig)] for items in (previous_configs, configs))
    has_etcd = any(master.etcd for master in (*previous, *masters))
    old, new = (sorted(c.address if has_etcd else c.name for c in items) for items in (previous, masters))
    is_growing = len(old) > 1 and set(old) < set(new) and all(master.etcd for master in (*previous, *masters))
    if previous and old != new and not is_growing and (has_etcd or topology.masters is None):
        raise InvalidRequestError(
            f"the topology would replace the masters {old} by {new}, which lack the cluster's state. Keep base_port, "
            f"and list the current hosts in masters. Without any state, delete {directory.path}"
        )
    if len(masters) < len(previous):
        raise InvalidRequestError(
            f"the topology has {len(masters)} of {len(previous)} masters, but each may lack results that the others "
            f"store. Without any state, delete {directory.path}"
        )


def _revoke_nodes(
    directory: ConfigDirectory,
    previous_configs: list[NodeConfig],
    configs: list[NodeConfig],
    revoked_names: Collection[str],
    only_names: Collection[str],
) -> None:
    certified_names, role_by_name = directory.list_certified_nodes(), {config.name: config.role for config in configs}
    for name in revoked_names:
        if name not in certified_names:
            raise InvalidRequestError(f"cannot revoke {name!r}: {directory.path / 'nodes'} has no such node")
        if role_by_name.get(name) == "master":
            raise InvalidRequestError(
                f"cannot revoke {name}: a master also has the admin token and an etcd key; "
                f"delete {directory.path / 'secrets'} to replace every credential"
            )
    old, new = ({(c.name, split_address(c.address)[0]) for c in items} for items in (previous_configs, configs))
    if unwritten_names := sorted(role_by_name.keys() & set(revoked_names) - set(only_names or revoked_names)):
        raise InvalidRequestError(f"{unwritten_names[0]} needs a new certificate, so name it with --only too")
    moved_names = {name for name, _ in old - new if not only_names or name in only_names or name not in role_by_name}
    for name in certified_names.difference(role_by_name).union(revoked_names, moved_names):
        directory.revoke_node(name)


def _build_systemd_unit(topology: Topology, config: NodeConfig) -> str:
    return _SYSTEMD_UNIT.format(
        name=config.name,
        role=config.role,
        user=topology.service_user,
        executable=_quote_systemd_argument(f":{topology.executable}"),  # The prefix disables "$" substitution.
        state_directory=_quote_systemd_argument(str(Path(config.state_directory).parents[1])),
        config_path=_quote_systemd_argument(f"{topology.install_directory}/{config.name}/node.toml"),
    )


def _quote_systemd_argument(argument: str) -> str:
    escapes = {"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%"}
    return '"' + argument.translate(str.maketrans(escapes)) + '"'
