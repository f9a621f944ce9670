"""The leader's part of a scan. It drives every site in short, repeatable steps: list, then describe in batches."""

import bisect
import contextlib
import itertools
import secrets
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from msgspec import Raw
from msgspec.structs import replace

from livehist.catalog.file_describer import FileDescriber, FilesByRoot
from livehist.catalog.friend_pairing import ListedFiles
from livehist.catalog.manifests import (
    assign_trees,
    combine_replicas,
    find_changes,
    index_matches,
    list_read_problems,
    list_replicas,
    omit_unreadable_files,
    raise_problems,
    select_readable_files,
)
from livehist.catalog.pattern_matcher import PatternMatcher, list_matches
from livehist.catalog.recent_resolutions import FileStamps, collect_stamps
from livehist.catalog.root_history import RootHistory
from livehist.catalog.scan_sites import GetSites, ScanSites
from livehist.catalog.url_indexes import UrlCache
from livehist.errors import RegistrationError
from livehist.model.catalog_messages import EXTERNAL_ROOT, Descriptions, Listing, ScanBatch, ScanDepth
from livehist.model.client_messages import CheckedFiles, Resolution, ResolveFiles
from livehist.model.derived import is_derived_root
from livehist.model.files import FilePattern, FileRecord
from livehist.model.urls import strip_credentials
from livehist.tasks import run_all, run_gil_bound
from livehist.transport.interface import Network

# A query with `max_events` opens this many further files under storage roots, in order to know the data set's size.
MAX_NEEDLESS_FILE_COUNT = 100


def _separate_replicas(files_by_root: FilesByRoot, replicas: set[tuple[str, str]]) -> tuple[FilesByRoot, FilesByRoot]:
    """Return the files that are not among `replicas`, and those that are."""
    return (
        {root: [file for file in files if (root, file[0]) not in replicas] for root, files in files_by_root.items()},
        {root: [file for file in files if (root, file[0]) in replicas] for root, files in files_by_root.items()},
    )


def _group_files(patterns: Sequence[FilePattern], listings: Mapping[str, Listing]) -> FilesByRoot:
    tree_by_name = assign_trees(patterns, list_matches(listings))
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


class ClusterScan:
    """One registration or verification."""

    def __init__(self, network: Network, get_sites: GetSites, history: RootHistory) -> None:
        self.sites = ScanSites(network, get_sites)
        self.matcher = PatternMatcher(self.sites, history)
        self.describer = FileDescriber(self.sites)
        self.stamps: FileStamps | None = None  # Of the files of `resolve_files`, if they show that it is still valid.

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
        self.matcher.accepts_mirrors = True
        listings = await self.matcher.match_under_all_roots(patterns, known_roots, allow_missing)
        raise_problems(await self.matcher.explain_unmatched_patterns(patterns, listings))
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions = await self.describer.describe_files(files_by_root, listings, depth, url_cache)
        await self.describer.hash_uncompared_files(descriptions, listings, url_cache)
        files = await run_gil_bound(combine_replicas, descriptions, allow_duplicates)
        file_indexes = await run_gil_bound(index_matches, len(patterns), list_matches(listings), files)
        return ListedFiles(patterns, files, file_indexes)

    async def resolve_files(
        self, patterns: Sequence[FilePattern], known_roots: Collection[str], url_cache: UrlCache, request: ResolveFiles
    ) -> tuple[list[FileRecord], Resolution]:
        """Like `find_files`, for one query. That needs only the replicas that `patterns` themselves match."""
        skips_unreadable = request.skips_unreadable
        listings = await self.matcher.match_named_files(patterns) or await self.matcher.match_under_all_roots(
            patterns, known_roots
        )
        problems = await self.matcher.explain_unmatched_patterns(patterns, listings)
        raise_problems([] if skips_unreadable else problems)
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions, required_files = {root: Descriptions() for root in listings}, FilesByRoot()
        unopened_count, max_events = 0, request.max_events
        for step_files, unopened_count in await run_gil_bound(_plan_steps, files_by_root, max_events is not None):
            step_required, step_further = await run_gil_bound(
                _separate_replicas, step_files, self.matcher.further_replicas
            )
            required, further = await run_all(
                self.describer.describe_files(files, listings, ScanDepth.HEADER, url_cache)
                for files in (step_required, step_further)
            )
            for root, item in descriptions.items():
                item.extend(replace(required[root], files=required[root].files + further[root].files))
                item.add_stamps(further[root].stamp_sum)
                required_files.setdefault(root, []).extend(step_required[root])
            if unopened_count and _count_events(required_files, descriptions) >= (max_events or 0):
                break
        await self.describer.hash_uncompared_files(descriptions, listings, url_cache)
        if not (problems or unopened_count or any(item.has_resolved_links for item in listings.values())):
            self.stamps = await run_gil_bound(collect_stamps, patterns, descriptions)
        if skips_unreadable:
            problems += sorted(list_read_problems(descriptions))
            descriptions = await run_gil_bound(omit_unreadable_files, required_files, descriptions)
        files = await run_gil_bound(combine_replicas, descriptions, False)
        file_indexes = await run_gil_bound(index_matches, len(patterns), list_matches(listings), files)
        return files, Resolution(file_indexes, problems, unopened_count)

    async def has_stamps(self, stamps: FileStamps) -> bool:
        """Return whether exactly the roots of `stamps` are reachable, and all of their files are unchanged."""
        problems, total = await self.sites.locate_roots((), require_all_sites=False), Descriptions()
        if problems or self.sites.list_roots() - {EXTERNAL_ROOT} != stamps.files_by_root.keys():
            return False

        async def read_stamps(site: str, roots: list[str]) -> None:
            batches = {secrets.token_hex(8): ScanBatch(root, 0, Raw(stamps.files_by_root[root])) for root in roots}
            while batches:
                for _, item in await self.describer.collect_batches(site, batches, ScanDepth.STAMP):
                    total.extend(item)

        with contextlib.suppress(RegistrationError):  # A scan may do without that root, or names it.
            await run_all(itertools.starmap(read_stamps, self.sites.group_by_site(stamps.files_by_root).items()))
            return total.stamp_sum == stamps.stamp_sum
        return False

    async def check_files(self, patterns: Sequence[FilePattern], known_roots: Collection[str]) -> CheckedFiles:
        """Separate the readable matches of `patterns` from the others. An unreachable root is a `RegistrationError`."""
        listings = await self.matcher.match_under_all_roots(patterns, known_roots)
        problems = await self.matcher.explain_unmatched_patterns(patterns, listings)
        files_by_root = await run_gil_bound(_group_files, patterns, listings)
        descriptions = await self.describer.describe_files(files_by_root, listings, ScanDepth.INDEX)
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
        problems = await self.sites.locate_roots(files_by_root.keys() - {EXTERNAL_ROOT}, require_all_sites=False)
        listings = await self.matcher.list_files(
            [], [root for root in files_by_root if root in self.sites.site_by_root]
        )
        derived_files = {(file.name, file.tree): file for file in files if any(map(is_derived_root, file.replicas))}
        return problems, await self.describer.describe_files(files_by_root, listings, depth, url_cache, derived_files)
