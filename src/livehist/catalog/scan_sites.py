"""The sites that one scan calls, and which of them scans each storage root."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import RegistrationError, UnavailableError
from livehist.file_service.remote import call_with_probes
from livehist.model.catalog_messages import EXTERNAL_ROOT, Listing, ScanSite
from livehist.model.codec import Buffer
from livehist.model.derived import is_derived_root
from livehist.tasks import get_time
from livehist.transport.interface import Network

# Long enough for a node to restart, or for the sites to find a new leader.
UNREACHABLE_TIMEOUT = 8.0
RETRY_INTERVAL = 0.2

_PROBE = ScanSite("probe")


class SiteLocation(NamedTuple):
    """The address of a site's sub-master, and the storage roots that the site serves now."""

    address: str
    root_names: Collection[str]
    list_forbidden_roots: Callable[[str], Collection[str]] = lambda user: ()

    def omit_derived_roots(self, required_roots: Collection[str]) -> "SiteLocation":
        """Patterns must not match derived files, which are deleted with their own data sets."""
        roots = [root for root in self.root_names if root in required_roots or not is_derived_root(root)]
        return self._replace(root_names=roots)


GetSites = Callable[[], Mapping[str, SiteLocation | None]]


class ScanSites:
    """`site_by_root` is valid after `locate_roots`. It omits the `forbidden_roots`, which `user` may not read."""

    def __init__(self, network: Network, get_sites: GetSites) -> None:
        self._network = network
        self._get_sites = get_sites
        self.site_by_root: dict[str, str] = {}
        self.forbidden_roots: set[str] = set()
        self.user = ""  # Empty for a background scan.
        self.owner = ""  # Of the data set of a background scan, which uses that user's storage credential.

    async def locate_roots(self, required_roots: Collection[str], require_all_sites: bool) -> list[str]:
        """Assign each storage root to a site. Return a message for each site and root that stays unreachable."""
        deadline = get_time() + UNREACHABLE_TIMEOUT
        while True:
            sites = sorted(
                (site, item and item.omit_derived_roots(required_roots)) for site, item in self._get_sites().items()
            )
            self.forbidden_roots = {
                root for _, item in sites if item and self.user for root in item.list_forbidden_roots(self.user)
            }
            self.site_by_root = {
                root: site
                for site, location in reversed(sites)
                if location is not None and location.root_names
                for root in sorted({EXTERNAL_ROOT, *location.root_names} - self.forbidden_roots)
            }
            for site, location in sites:
                if location is not None:
                    self.site_by_root.setdefault(EXTERNAL_ROOT, site)
            problems = [f"site {site} is unreachable" for site, location in sites if location is None]
            if missing_roots := sorted(set(required_roots) - self.site_by_root.keys() - self.forbidden_roots):
                problems += [f"storage root {root} is unreachable" for root in missing_roots]
            elif not self.site_by_root:
                problems.append("no site is reachable")
            elif not require_all_sites:
                return []
            if not problems or get_time() >= deadline:
                return problems
            await asyncio.sleep(RETRY_INTERVAL)

    def list_roots(self) -> set[str]:
        """Return the storage roots that were scanned. One that the administrator has forgotten is not among them."""
        return set(self.site_by_root)

    def group_by_site(self, roots: Collection[str]) -> dict[str, list[str]]:
        roots_by_site = defaultdict(list)
        for root in roots:
            roots_by_site[self.site_by_root[root]].append(root)
        return roots_by_site

    def list_scanning_sites(self, root: str, listing: Listing) -> list[str]:
        """Hashing a file stores its index at the site, which would otherwise hash it again at its first query."""
        sites = self._get_sites().items() if listing.verifies_checksums else ()
        return list(
            dict.fromkeys(
                [self.site_by_root[root], *(site for site, item in sites if item and root in item.root_names)]
            )
        )

    async def call_site(self, site: str, message: ScanSite, payload: bytes) -> Buffer:
        """Repeat the call for `UNREACHABLE_TIMEOUT` after its first failure."""
        deadline = None
        while True:
            problem = f"site {site} is unreachable"
            if (location := self._get_sites().get(site)) is not None:
                message = replace(message, submaster_address=location.address, user=self.user or self.owner)
                try:
                    return await call_with_probes(self._network, location.address, message, payload, _PROBE)
                except UnavailableError as error:
                    problem = f"cannot scan site {site}: {error}"
            deadline = deadline or get_time() + UNREACHABLE_TIMEOUT
            if get_time() >= deadline:
                raise RegistrationError(problem)
            await asyncio.sleep(RETRY_INTERVAL)
