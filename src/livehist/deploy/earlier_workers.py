"""The workers of a `LocalCluster`'s earlier runs that it must start again, since they have derived files."""

import glob
import itertools
import logging
from collections.abc import Iterable, Sequence
from pathlib import Path

from livehist.deploy.config import NodeConfig
from livehist.deploy.local_plan import build_worker_name

logger = logging.getLogger(__name__)


def list_needed_workers(
    configs: Sequence[NodeConfig], state_directory: Path, derived_directories: Iterable[str]
) -> list[str]:
    """Return the site of each worker that must follow those of `configs`, so that every derived file has a holder."""
    stores = [*state_directory.glob("*/*/derived/*/files")]
    stores += (path for directory in derived_directories for path in Path(directory).glob("*/files"))
    store_by_node, node_names = {path.parent.name: path for path in stores}, {config.name for config in configs}
    if store_by_node.keys() <= node_names:
        return []
    files_by_node = {name: set(glob.glob("*/*", root_dir=path)) for name, path in store_by_node.items()}
    served_files = set[str]().union(*(files_by_node.get(name, ()) for name in node_names))
    added_sites: list[str] = []
    for site in (config.site for config in configs if config.role == "submaster"):
        names = (name for index in itertools.count() if (name := build_worker_name(site, index)) not in node_names)
        earlier_names = list(itertools.takewhile(files_by_node.__contains__, names))
        while any(not files_by_node[name] <= served_files for name in earlier_names):
            logger.warning("also starting %s, since the requested workers lack derived files", earlier_names[0])
            served_files |= files_by_node[earlier_names.pop(0)]
            added_sites.append(site)
    return added_sites
