"""The leader's part of a scan. It drives every site in short, repeatable steps: list, then describe in batches."""

import asyncio
import bisect
import contextlib
import glob
import itertools
import posixpath
import secrets
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec import Raw
from msgspec.structs import replace

from livehist.catalog.friend_pairing import ListedFiles
from livehist.catalog.manifests import (
    assign_trees,
    combine_replicas,
    find_changes,
    index_matches,
    list_read_problems,
    list_replicas,
    list_uncompared_files,
    list_unmatched_patterns,
    omit_unreadable_files,
    raise_problems,
    select_readable_files,
)
from livehist.catalog.recent_resolutions import FileStamps, collect_stamps
from livehist.catalog.root_history import RootHistory
from livehist.catalog.scan_batches import RootBatches
from livehist.catalog.url_indexes import UrlCache
from livehist.errors import RegistrationError, UnavailableError
from livehist.events.wildcards import remove_escapes
from livehist.file_service.patterns import is_absolute, matches_name, prefer_literal_names
from livehist.file_service.remote import call_with_probes
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    Descriptions,
    Listing,
    Outage,
    ScanBatch,
    ScanDepth,
    ScanSite,
)
from livehist.model.client_messages import CheckedFiles, Resolution, ResolveFiles
from livehist.model.codec import Buffer, decode, encode
from livehist.model.derived import is_derived_root
from livehist.model.files import FilePattern, FileRecord, is_url
from livehist.model.urls import strip_credentials
from livehist.tasks import get_time, run_all, run_gil_bound
from livehist.transport.interface import Network

# Long enough for a node to restart, or for the sites to find a new leader.
UNREACHABLE_TIMEOUT = 8.0
RETRY_INTERVAL = 0.2
OUTAGE_TIMEOUT = 60.0  # The default `unavailable_timeout` of a query.
FIRST_OUTAGE_DELAY, MAX_OUTAGE_DELAY = 1.0, 8.0
# A query with `max_events` opens this many further files under storage roots, in order to know the data set's size.
MAX_NEEDLESS_FILE_COUNT = 100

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
FilesByRoot = dict[str, list[tuple[str, str]]]  # Each file is (logical name, tree).


def _list_matches(listings: Mapping[str, Listing]) -> list[tuple[int, str]]:
    return [match for listing in listings.values() for match in listing.matches]


def _list_replicas(listings: Mapping[str, Listing]) -> set[tuple[str, str]]:
    return {(root, name) for root, listing in listings.items() for _, name in listing.matches}


def _separate_replicas(files_by_root: FilesByRoot, replicas: set[tuple[str, str]]) -> tuple[FilesByRoot, FilesByRoot]:
    """Return the files that are not among `replicas`, and those that are."""
    return (
        {root: [file for file in files if (root, file[0]) not in replicas] for root, files in files_by_root.items()},
        {root: [file for file in files if (root, file[0]) in replicas] for root, files in files_by_root.items()},
    )


def _narrow_matches(patterns: Sequence[str], listings: Mapping[str, Listing]) -> None:
    """Whether a pattern is a literal name depends on the matches under all storage roots."""
    names_by_index = {index: set[str]() for index, pattern in enumerate(patterns) if glob.has_magic(pattern)}
    for index, name in _list_matches(listings):
        if index in names_by_index:
            names_by_index[index].add(name)
    excluded_matches = {
        (index, name)
        for index, names in names_by_index.items()
        for name in names.difference(prefer_literal_names(patterns[index], names))
    }
    for listing in listings.values():
        listing.matches = [match for match in listing.matches if match not in excluded_matches]


def _match_names(globs: Mapping[int, str], names: Collection[str]) -> set[tuple[int, str]]:
    return {(index, name) for index, pattern in globs.items() for name in names if matches_name(pattern, name)}


def _check_mirror(root: str, globs: Mapping[int, str], listings: Mapping[str, Listing], may_be_mirror: bool) -> None:
    """Refuse `globs` unless the unlisted `root` `may_be_mirror`, and has exactly the matches of the listed roots."""
    listed_matches = set(_list_matches({name: item for name, item in listings.items() if item.supports_globs}))
    indexes = {index for index, _ in listed_matches.symmetric_difference(listings[root].matches)}
    indexes = indexes if may_be_mirror else set(globs)
    raise_problems(
        [
            f"pattern {globs[index]!r} may have further matches under storage root {root}, since HTTP has no directory "
            "listing; name each file, use an absolute path or URL, or have that root declared with has_only_replicas"
            for index in sorted(indexes & globs.keys())
        ]
    )


def _group_files(patterns: Sequence[FilePattern], listings: Mapping[str, Listing]) -> FilesByRoot:
    tree_by_name = assign_trees(patterns, _list_matches(listings))
    return {
        root: sorted({(name, tree_by_name[name]) for _, name in listing.matches}) for root, listing in listings.items()
    }


def _plan_steps(files_by_root: FilesByRoot, is_limited: bool) -> list[tuple[FilesByRoot, int]]:
    """Return growing groups of files in the order of their names, each with the number of files after it."""
    names = sorted(
        {name for files in files_by_root.values() for name, _ in files} if is_limited else (), key=strip_credentials
    )
    min_saved_count = 0 if files_by_root.get(EXTERNAL_ROOT) else MAX_NEEDLESS_FILE_COUNT
    stops = list(
        itertools.takewhile(lambda stop: stop + min_saved_count < len(names), (4**n for n in itertools.count()))
    )
    if not stops:
        return [(files_by_root, 0)]
    step_by_name = {name: bisect.bisect_right(stops, index) for index, name in enumerate(names)}
    steps: list[FilesByRoot] = [{root: [] for root in files_by_root} for _ in range(len(stops) + 1)]
    for root, files in files_by_root.items():
        for file in files:
            steps[step_by_name[file[0]]][root].append(file)
    return list(zip(steps, (len(names) - stop for stop in [*stops, len(names)]), strict=True))


def _count_events(required_files: FilesByRoot, descriptions: Mapping[str, Descriptions]) -> int:
    readable = omit_unreadable_files(required_files, descriptions).values()
    return sum({file.name: file.entry_count for item in readable for file in item.files}.values())


def _take_outages(descriptions: Mapping[str, Descriptions]) -> dict[str, list[Outage]]:
    """Remove and return the outages of servers that have answered for any file. Another's name may be misspelled."""

    def get_server(name: str) -> str:
        return name.split("/")[2] if is_url(name) else ""

    outages_by_root = {}
    for root, item in descriptions.items():
        servers = {get_server(file.name) for file in item.files} if item.outages else set()
        if outages := [outage for outage in item.outages if outage.has_answered or get_server(outage.name) in servers]:
            outages_by_root[root], problems = outages, {outage.problem for outage in outages}
            item.problems = [problem for problem in item.problems if problem not in problems]
            item.outages = [outage for outage in item.outages if outage.problem not in problems]
    return outages_by_root


class ClusterScan:
    """One registration or verification. `described_count` and `total_count` report its progress in replicas.

    `unlisted_roots` are the storage roots without a directory listing under which a glob may have further matches.
    """

    def __init__(self, network: Network, get_sites: GetSites, history: RootHistory) -> None:
        self._history = history
        self._network = network
        self._get_sites = get_sites
        self._site_by_root: dict[str, str] = {}
        self._forbidden_roots: set[str] = set()  # They are not scanned for `user`.
        self._further_replicas: set[tuple[str, str]] = set()  # (storage root, logical name)
        self._accepts_mirrors = False  # See `StorageRoot.has_only_replicas`.
        self.user = ""  # Empty for a background scan.
        self.owner = ""  # Of the data set of a background scan, which uses that user's storage credential.
        self.described_count = 0
        self.total_count = 0
        self.unlisted_roots: set[str] = set()
        self.stamps: FileStamps | None = None  # Of the files of `resolve_files`, if they show that it is still valid.

    def list_roots(self) -> set[str]:
        """Return the storage roots that were scanned. One that the administrator has forgotten is not among them."""
        return set(self._site_by_root)

    async def find_files(
        self,
        patterns: Sequence[FilePattern],
        known_roots: Collection[str],
        allow_duplicates: bool,
        url_cache: UrlCache,
        depth: ScanDepth = ScanDepth.HEADER,
        allow_missing: bool = False,
    ) -> ListedFiles:
        """Return the files that `patterns` match, with their replicas. Raises `RegistrationError`."""
        self._accepts_mirrors = True
        listings = await self._match_under_all_roots(patterns, known_roots, allow_missing)
        raise_problems(await self._list_unmatched_patterns(patterns, listings))
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions = await self._describe_files(files_by_root, listings, depth, url_cache)
        await self._hash_uncompared_files(descriptions, listings, url_cache)
        files = await run_gil_bound(combine_replicas, descriptions, allow_duplicates)
        file_indexes = await run_gil_bound(index_matches, len(patterns), _list_matches(listings), files)
        return ListedFiles(patterns, files, file_indexes)

    async def resolve_files(
        self, patterns: Sequence[FilePattern], known_roots: Collection[str], url_cache: UrlCache, request: ResolveFiles
    ) -> tuple[list[FileRecord], Resolution]:
        """Like `find_files`, for one query. That needs only the replicas that `patterns` themselves match."""
        skips_unreadable = request.skips_unreadable
        listings = await self._match_named_files(patterns) or await self._match_under_all_roots(patterns, known_roots)
        problems = await self._list_unmatched_patterns(patterns, listings)
        raise_problems([] if skips_unreadable else problems)
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions, required_files = {root: Descriptions() for root in listings}, FilesByRoot()
        unopened_count, max_events = 0, request.max_events
        for step_files, unopened_count in await run_gil_bound(_plan_steps, files_by_root, max_events is not None):
            step_required, step_further = await run_gil_bound(_separate_replicas, step_files, self._further_replicas)
            required, further = await run_all(
                self._describe_files(files, listings, ScanDepth.HEADER, url_cache)
                for files in (step_required, step_further)
            )
            for root, item in descriptions.items():
                item.extend(replace(required[root], files=required[root].files + further[root].files))
                item.add_stamps(further[root].stamp_sum)
                required_files.setdefault(root, []).extend(step_required[root])
            if unopened_count and _count_events(required_files, descriptions) >= (max_events or 0):
                break
        await self._hash_uncompared_files(descriptions, listings, url_cache)
        if not (problems or unopened_count or any(item.has_resolved_links for item in listings.values())):
            self.stamps = await run_gil_bound(collect_stamps, patterns, descriptions)
        if skips_unreadable:
            problems += sorted(list_read_problems(descriptions))
            descriptions = await run_gil_bound(omit_unreadable_files, required_files, descriptions)
        files = await run_gil_bound(combine_replicas, descriptions, False)
        file_indexes = await run_gil_bound(index_matches, len(patterns), _list_matches(listings), files)
        return files, Resolution(file_indexes, problems, unopened_count)

    async def has_stamps(self, stamps: FileStamps) -> bool:
        """Return whether exactly the roots of `stamps` are reachable, and all of their files are unchanged."""
        problems, total = await self._locate_roots((), require_all_sites=False), Descriptions()
        if problems or self.list_roots() - {EXTERNAL_ROOT} != stamps.files_by_root.keys():
            return False

        async def read_stamps(site: str, roots: list[str]) -> None:
            batches = {secrets.token_hex(8): ScanBatch(root, 0, Raw(stamps.files_by_root[root])) for root in roots}
            while batches:
                for _, item in await self._collect_batches(site, batches, ScanDepth.STAMP):
                    total.extend(item)

        with contextlib.suppress(RegistrationError):  # A scan may do without that root, or names it.
            await run_all(itertools.starmap(read_stamps, self._group_by_site(stamps.files_by_root).items()))
            return total.stamp_sum == stamps.stamp_sum
        return False

    async def _list_unmatched_patterns(
        self, patterns: Sequence[FilePattern], listings: Mapping[str, Listing]
    ) -> list[str]:
        roots = ", ".join(sorted(self._forbidden_roots))
        suffix = f" (user {self.user!r} is not among the readers of {roots})" if roots else ""
        suffix += "".join(f" (storage root {root}: {item.denial})" for root, item in listings.items() if item.denial)
        return [problem + suffix for problem in await run_gil_bound(list_unmatched_patterns, patterns, listings)]

    async def _hash_uncompared_files(
        self, descriptions: dict[str, Descriptions], listings: Mapping[str, Listing], url_cache: UrlCache
    ) -> None:
        uncompared = await run_gil_bound(list_uncompared_files, descriptions)
        depth = ScanDepth.COMPARED_CONTENT
        for root, hashed in (await self._describe_files(uncompared, listings, depth, url_cache)).items():
            names = {name for name, _ in uncompared[root]}
            descriptions[root].files = [file for file in descriptions[root].files if file.name not in names]
            descriptions[root].extend(hashed)

    async def check_files(self, patterns: Sequence[FilePattern], known_roots: Collection[str]) -> CheckedFiles:
        """Separate the readable matches of `patterns` from the others. An unreachable root is a `RegistrationError`."""
        listings = await self._match_under_all_roots(patterns, known_roots)
        problems = await self._list_unmatched_patterns(patterns, listings)
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions = await self._describe_files(files_by_root, listings, ScanDepth.INDEX)
        readable_patterns = await run_gil_bound(select_readable_files, files_by_root, descriptions)
        return CheckedFiles(readable_patterns, problems + sorted(list_read_problems(descriptions)))

    async def verify_files(self, files: Sequence[FileRecord]) -> list[str]:
        """Return a message for each replica of `files` that is unreachable, unreadable or changed."""
        problems, descriptions = await self.describe_replicas(files, ScanDepth.REPEATED_CONTENT)
        return problems + await run_gil_bound(find_changes, files, descriptions)

    async def describe_replicas(
        self, files: Sequence[FileRecord], depth: ScanDepth, url_cache: UrlCache | None = None
    ) -> tuple[list[str], dict[str, Descriptions]]:
        """Return a message for each storage root of `files` that is unreachable, and the descriptions of the others."""
        files_by_root: FilesByRoot = defaultdict(list)
        for file in files:
            for root, name in list_replicas(file):
                files_by_root[root].append((name, file.tree))
        problems = await self._locate_roots(files_by_root.keys() - {EXTERNAL_ROOT}, require_all_sites=False)
        listings = await self._list_files([], [root for root in files_by_root if root in self._site_by_root])
        derived_files = {(file.name, file.tree): file for file in files if any(map(is_derived_root, file.replicas))}
        return problems, await self._describe_files(files_by_root, listings, depth, url_cache, derived_files)

    async def _locate_roots(self, required_roots: Collection[str], require_all_sites: bool) -> list[str]:
        """Assign each storage root to a site. Return a message for each site and root that stays unreachable."""
        deadline = get_time() + UNREACHABLE_TIMEOUT
        while True:
            sites = sorted(
                (site, item and item.omit_derived_roots(required_roots)) for site, item in self._get_sites().items()
            )
            self._forbidden_roots = {
                root for _, item in sites if item and self.user for root in item.list_forbidden_roots(self.user)
            }
            self._site_by_root = {
                root: site
                for site, location in reversed(sites)
                if location is not None and location.root_names
                for root in sorted({EXTERNAL_ROOT, *location.root_names} - self._forbidden_roots)
            }
            for site, location in sites:
                if location is not None:
                    self._site_by_root.setdefault(EXTERNAL_ROOT, site)
            problems = [f"site {site} is unreachable" for site, location in sites if location is None]
            if missing_roots := sorted(set(required_roots) - self._site_by_root.keys() - self._forbidden_roots):
                problems += [f"storage root {root} is unreachable" for root in missing_roots]
            elif not self._site_by_root:
                problems.append("no site is reachable")
            elif not require_all_sites:
                return []
            if not problems or get_time() >= deadline:
                return problems
            await asyncio.sleep(RETRY_INTERVAL)

    async def _match_under_all_roots(
        self, patterns: Sequence[FilePattern], known_roots: Collection[str], allow_missing: bool = False
    ) -> dict[str, Listing]:
        raise_problems(await self._locate_roots(known_roots, require_all_sites=True))
        listings = await self._match_patterns(patterns)
        if not allow_missing:
            raise_problems(await self._history.find_emptied_directories(listings))
        return listings

    async def _match_named_files(self, patterns: Sequence[FilePattern]) -> dict[str, Listing] | None:
        """Return the listings of the reachable storage roots, unless the others may hold more than further replicas."""
        if any(glob.has_magic(strip_credentials(item.pattern)) for item in patterns):
            return None
        if await self._locate_roots((), require_all_sites=False):
            return None
        try:
            listings = await self._match_patterns(patterns)
        except RegistrationError:  # A node may be reachable while the storage behind one of its roots is not.
            await run_all(self._drop_failing_root(root, patterns) for root in self.list_roots() - {EXTERNAL_ROOT})
            listings = await self._match_patterns(patterns)
        return None if await run_gil_bound(list_unmatched_patterns, patterns, listings) else listings

    async def _drop_failing_root(self, root: str, items: Sequence[FilePattern]) -> None:
        base_name = posixpath.basename(strip_credentials(items[0].pattern))  # Every root must look it up.
        try:
            await self._list_files([base_name, *(item.pattern for item in items)], [root])
        except RegistrationError:
            del self._site_by_root[root]

    async def _match_patterns(self, items: Sequence[FilePattern]) -> dict[str, Listing]:
        patterns = [item.pattern for item in items]
        roots = sorted(self._site_by_root.keys() - {EXTERNAL_ROOT})
        listings = await self._list_files(patterns, roots)
        await self._history.record_listings(listings)
        for root in [root for root in roots if not listings[root].supports_globs]:
            await self._probe_unlisted_root(patterns, listings, root)
        matched_indexes = {index for index, _ in _list_matches(listings)}
        local_paths = {
            index: item.local_path
            for index, item in enumerate(items)
            if item.local_path and index not in matched_indexes
        }
        await self._add_matches(listings, list(local_paths.items()), roots)
        await self._add_outside_matches(patterns, listings, roots)
        absolute_indexes = local_paths.keys() | {
            index for index, pattern in enumerate(patterns) if is_absolute(pattern)
        }
        matches = sorted({match for match in _list_matches(listings) if match[0] in absolute_indexes})
        unmatched_indexes = sorted(absolute_indexes - {index for index, _ in matches})
        # An absolute pattern names one replica, and the logical name finds the others.
        named_replicas = _list_replicas(listings)
        other_roots = [root for root in roots if not set(listings[root].matches).issuperset(matches)]
        variants = [(index, glob.escape(name)) for index, name in matches if other_roots and not is_url(name)]
        await self._add_matches(listings, variants, other_roots)
        self._further_replicas = _list_replicas(listings) - named_replicas
        urls = [(index, patterns[index]) for index in unmatched_indexes if is_url(patterns[index])]
        await self._add_matches(listings, urls, [EXTERNAL_ROOT])
        await run_gil_bound(_narrow_matches, patterns, listings)
        return listings

    async def _probe_unlisted_root(self, patterns: list[str], listings: dict[str, Listing], root: str) -> None:
        """Ask `root` for each match of a glob that another root lists, or that was registered under `root`."""
        globs = {index: item for index, item in enumerate(patterns) if glob.has_magic(item) and not is_absolute(item)}
        matches = {match for match in _list_matches(listings) if match[0] in globs}
        wildcard_globs = {
            index: item
            for index, item in globs.items()
            if glob.has_magic(remove_escapes(item)) and (index, item) not in matches  # That is a name with brackets.
        }
        if wildcard_globs:
            names = await self._history.list_registered_names(root)
            matches |= await run_gil_bound(_match_names, wildcard_globs, names)
        await self._add_matches(listings, [(index, glob.escape(name)) for index, name in sorted(matches)], [root])
        if wildcard_globs and listings[root].has_only_replicas is not True:
            may_be_mirror = self._accepts_mirrors and listings[root].has_only_replicas == "inferred"
            await run_gil_bound(_check_mirror, root, wildcard_globs, listings, may_be_mirror)
            self.unlisted_roots.add(root)

    async def _add_outside_matches(self, patterns: list[str], listings: dict[str, Listing], roots: list[str]) -> None:
        """A match of a wildcard above a storage root is under another root, or is a URL, or fails the scan."""
        matches = sorted({match for listing in listings.values() for match in listing.outside_matches})
        if globs := [match for match in matches if is_url(match[1])]:
            listing = (await self._list_files([url for _, url in globs], [EXTERNAL_ROOT]))[EXTERNAL_ROOT]
            listings[EXTERNAL_ROOT] = replace(listing, matches=[])
            matches = [match for match in matches if not is_url(match[1])]
            matches += [(globs[index][0], url) for index, url in listing.matches]
        variants = [(index, item if is_url(item) else glob.escape(item)) for index, item in matches]
        for index, location in await self._add_matches(listings, variants, roots):
            if not is_url(location):  # The message has no path, since users may not list the node's other directories.
                raise RegistrationError(
                    f"pattern {patterns[index]!r} also matches files outside the storage roots; "
                    "use logical names, or a pattern without a wildcard above a storage root"
                )
            listings[EXTERNAL_ROOT].matches.append((index, location))

    async def _add_matches(
        self, listings: dict[str, Listing], variants: list[tuple[int, str]], roots: list[str]
    ) -> list[tuple[int, str]]:
        """Extend `listings` with the matches of `variants`: (index of the user's pattern, pattern derived from it).

        Return the variants without a match.
        """
        if not variants:
            return []
        new_listings = await self._list_files([pattern for _, pattern in variants], roots)
        for root, listing in new_listings.items():
            extended = listings.setdefault(root, replace(listing, matches=[], empty_directories=[], outside_matches=[]))
            extended.matches += [(variants[index][0], name) for index, name in listing.matches]
            extended.outside_matches += [(variants[index][0], item) for index, item in listing.outside_matches]
            extended.empty_directories += listing.empty_directories
        matched_indexes = {index for index, _ in _list_matches(new_listings)}
        return [variant for index, variant in enumerate(variants) if index not in matched_indexes]

    def _group_by_site(self, roots: Collection[str]) -> dict[str, list[str]]:
        roots_by_site = defaultdict(list)
        for root in roots:
            roots_by_site[self._site_by_root[root]].append(root)
        return roots_by_site

    async def _list_files(self, patterns: list[str], roots: list[str]) -> dict[str, Listing]:
        encoded_patterns = encode(patterns)
        payloads = await run_all(
            self._call_site(site, ScanSite("list", site_roots), encoded_patterns)
            for site, site_roots in self._group_by_site(roots).items()
        )
        return {root: listing for payload in payloads for root, listing in decode(payload, dict[str, Listing]).items()}

    async def _describe_files(
        self,
        files: FilesByRoot,
        listings: Mapping[str, Listing],
        depth: ScanDepth,
        url_cache: UrlCache | None = None,
        derived_files: Mapping[tuple[str, str], FileRecord] | None = None,
    ) -> dict[str, Descriptions]:
        """Describe `files` under the roots of `listings`. Repeat those whose storage fails, unless it seems absent."""
        descriptions = await self._describe_batches(files, listings, depth, url_cache, derived_files)
        deadline, delay = get_time() + (OUTAGE_TIMEOUT if self.user else 0), FIRST_OUTAGE_DELAY
        while get_time() < deadline and (outages := _take_outages(descriptions)):
            await asyncio.sleep(min(delay, deadline - get_time()))
            files = {root: [(item.name, item.tree) for item in outages.get(root, ())] for root in listings}
            self.total_count -= (file_count := sum(map(len, files.values())))
            self.described_count -= file_count
            for root, item in (await self._describe_batches(files, listings, depth, url_cache, derived_files)).items():
                descriptions[root].extend(item)
            delay = min(2 * delay, MAX_OUTAGE_DELAY)
        return descriptions

    async def _describe_batches(
        self,
        files: FilesByRoot,
        listings: Mapping[str, Listing],
        depth: ScanDepth,
        url_cache: UrlCache | None,
        derived_files: Mapping[tuple[str, str], FileRecord] | None,
    ) -> dict[str, Descriptions]:
        descriptions = {root: Descriptions() for root in listings}
        known_files = {**(url_cache.known_files if url_cache else {}), **(derived_files or {})}
        self.total_count += sum(len(files[root]) for root in listings)

        sites_by_root = {root: self._list_scanning_sites(root, listings[root]) for root in listings if files[root]}
        batches_by_root = {
            root: RootBatches(root, files[root], listings[root], depth, len(sites), known_files)
            for root, sites in sites_by_root.items()
        }

        async def describe_at_site(site: str) -> None:
            """A finished batch is replaced at once, so no server waits for a slower one."""
            roots = {root: item for root, item in batches_by_root.items() if site in sites_by_root[root]}
            unfinished: dict[str, ScanBatch] = {}
            while unfinished or any(item.queue for item in roots.values()):
                unfinished_by_root = defaultdict(list)
                for batch in unfinished.values():
                    unfinished_by_root[batch.root].append(batch)
                for root, item in roots.items():
                    unfinished |= item.create_batches(unfinished_by_root[root]) if item.queue else {}
                for batch, result in await self._collect_batches(site, unfinished, depth):
                    roots[batch.root].finish_batch(batch, result)
                    if url_cache is not None:
                        await run_all(url_cache.add_index(*item) for item in result.indexes.items())
                    descriptions[batch.root].extend(replace(result, indexes={}, postponed=[]))
                    self.described_count += len(result.files) + len(result.problems)

        await run_all(map(describe_at_site, dict.fromkeys(itertools.chain(*sites_by_root.values()))))
        return descriptions

    async def _collect_batches(
        self, site: str, batches: dict[str, ScanBatch], depth: ScanDepth
    ) -> list[tuple[ScanBatch, Descriptions]]:
        """Wait until some of `batches` have finished. Remove those, and return each with its result."""
        payload = await self._call_site(site, ScanSite("describe", depth=depth), encode(batches))
        return [(batches.pop(key), item) for key, item in decode(payload, dict[str, Descriptions]).items()]

    def _list_scanning_sites(self, root: str, listing: Listing) -> list[str]:
        """Hashing a file stores its index at the site, which would otherwise hash it again at its first query."""
        sites = self._get_sites().items() if listing.verifies_checksums else ()
        return list(
            dict.fromkeys(
                [self._site_by_root[root], *(site for site, item in sites if item and root in item.root_names)]
            )
        )

    async def _call_site(self, site: str, message: ScanSite, payload: bytes) -> Buffer:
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
