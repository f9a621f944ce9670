"""The rule that a storage root which is read with a node's credential must name the users who may read it."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec.structs import replace

from livehist.deploy.config import NodeConfig, SiteNodeConfig, decode_config
from livehist.deploy.config_directory import ConfigDirectory
from livehist.errors import InvalidRequestError
from livehist.events.backends.credentials import ignore_own_credentials
from livehist.model.files import ALL_USERS, USER_CREDENTIALS, AccessRule, Readers, StorageRoot, is_url
from livehist.model.urls import strip_credentials
from livehist.system.access_rules import find_storage_credential


def find_root_credential(location: str) -> str | None:
    """Return a description of a credential with which this process would read `location`."""
    if not is_url(location):
        return None
    return "the credential in its URL" if strip_credentials(location) != location else find_storage_credential()


def check_readers(roots: Iterable[StorageRoot]) -> None:
    for root in (root for root in roots if root.access_rule is None):
        if credential := find_root_credential(root.location):
            raise InvalidRequestError(
                f"storage root {root.name!r} would be read with {credential}, so it must say which users may read "
                'it: give it readers = ["USER", ...] or readers = "all", or use credentials = "user"'
            )


def restrict_credentials(roots: Iterable[StorageRoot]) -> None:
    """Only a node whose URL roots all say who may read them presents its credential, even if that appears later."""
    rules = {root.access_rule for root in roots if is_url(root.location)}
    if None in rules or rules == {USER_CREDENTIALS}:
        ignore_own_credentials()


def list_declared_readers(roots: Iterable[StorageRoot]) -> dict[str, AccessRule]:
    return {root.name: rule for root in roots if (rule := root.access_rule) is not None}


def inherit_readers(root: StorageRoot, previous_configs: Iterable[NodeConfig]) -> StorageRoot:
    """A `root` without `readers` keeps those that it had under the same name and location."""
    if root.access_rule is not None or not is_url(root.location):
        return root
    configs = (config for config in previous_configs if isinstance(config, SiteNodeConfig))
    roots = (item for config in configs for item in config.storage_roots)
    matches = (item.readers for item in roots if (item.name, item.location) == (root.name, root.location))
    return replace(root, readers=next(matches, None))


def choose_local_readers(
    location_by_site: Mapping[str, str], users_by_site: Mapping[str, str], state_directory: Path
) -> dict[str, Readers | None]:
    """Return the `readers` of `cluster up`. `users_by_site` has "all" or comma-separated names.

    A URL root that has a credential is for the administrator alone, unless this or the previous start named others.
    """
    readers_by_site: dict[str, Readers | None] = {
        site: ALL_USERS if users == ALL_USERS else tuple(filter(None, map(str.strip, users.split(","))))
        for site, users in users_by_site.items()
    }
    for site, location in location_by_site.items():
        if site not in readers_by_site and is_url(location):
            previous_configs = map(decode_config, ConfigDirectory(state_directory / "config").list_config_paths())
            submasters = (config for config in previous_configs if config.role == "submaster")
            if (readers := inherit_readers(StorageRoot(site, location), submasters).readers) is None:
                readers = () if find_root_credential(location) else None
            readers_by_site[site] = readers
    return readers_by_site
