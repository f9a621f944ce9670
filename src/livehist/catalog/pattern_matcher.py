"""The first step of a scan: the matches of the user's patterns under every storage root."""

import glob
import posixpath
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from livehist.catalog.manifests import list_unmatched_patterns, raise_problems
from livehist.catalog.root_history import RootHistory
from livehist.catalog.scan_sites import ScanSites
from livehist.errors import RegistrationError
from livehist.events.wildcards import remove_escapes
from livehist.file_service.patterns import is_absolute, matches_name, prefer_literal_names
from livehist.model.catalog_messages import EXTERNAL_ROOT, Listing, ScanSite
from livehist.model.codec import decode, encode
from livehist.model.files import FilePattern, is_url
from livehist.model.urls import strip_credentials
from livehist.tasks import run_all, run_gil_bound


def list_matches(listings: Mapping[str, Listing]) -> list[tuple[int, str]]:
    return [match for listing in listings.values() for match in listing.matches]


def _list_replicas(listings: Mapping[str, Listing]) -> set[tuple[str, str]]:
    return {(root, name) for root, listing in listings.items() for _, name in listing.matches}


def _narrow_matches(patterns: Sequence[str], listings: Mapping[str, Listing]) -> None:
    """Whether a pattern is a literal name depends on the matches under all storage roots."""
    names_by_index = {index: set[str]() for index, pattern in enumerate(patterns) if glob.has_magic(pattern)}
    for index, name in list_matches(listings):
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
    listed_matches = set(list_matches({name: item for name, item in listings.items() if item.supports_globs}))
    indexes = {index for index, _ in listed_matches.symmetric_difference(listings[root].matches)}
    indexes = indexes if may_be_mirror else set(globs)
    raise_problems(
        [
            f"pattern {globs[index]!r} may have further matches under storage root {root}, since HTTP has no directory "
            "listing; name each file, use an absolute path or URL, or have that root declared with has_only_replicas"
            for index in sorted(indexes & globs.keys())
        ]
    )


class PatternMatcher:
    """`unlisted_roots` are the storage roots without a directory listing under which a glob may have further matches.

    `further_replicas` has the storage root and logical name of each match that no pattern names itself.
    """

    def __init__(self, sites: ScanSites, history: RootHistory) -> None:
        self._sites = sites
        self._history = history
        self.accepts_mirrors = False  # See `StorageRoot.has_only_replicas`.
        self.unlisted_roots: set[str] = set()
        self.further_replicas: set[tuple[str, str]] = set()

    async def match_under_all_roots(
        self, patterns: Sequence[FilePattern], known_roots: Collection[str], allow_missing: bool = False
    ) -> dict[str, Listing]:
        raise_problems(await self._sites.locate_roots(known_roots, require_all_sites=True))
        listings = await self._match_patterns(patterns)
        if not allow_missing:
            raise_problems(await self._history.find_emptied_directories(listings))
        return listings

    async def match_named_files(self, patterns: Sequence[FilePattern]) -> dict[str, Listing] | None:
        """Return the listings of the reachable storage roots, unless the others may hold more than further replicas."""
        if any(glob.has_magic(strip_credentials(item.pattern)) for item in patterns):
            return None
        if await self._sites.locate_roots((), require_all_sites=False):
            return None
        try:
            listings = await self._match_patterns(patterns)
        except RegistrationError:  # A node may be reachable while the storage behind one of its roots is not.
            await run_all(
                self._drop_failing_root(root, patterns) for root in self._sites.list_roots() - {EXTERNAL_ROOT}
            )
            listings = await self._match_patterns(patterns)
        return None if await run_gil_bound(list_unmatched_patterns, patterns, listings) else listings

    async def explain_unmatched_patterns(
        self, patterns: Sequence[FilePattern], listings: Mapping[str, Listing]
    ) -> list[str]:
        roots = ", ".join(sorted(self._sites.forbidden_roots))
        suffix = f" (user {self._sites.user!r} is not among the readers of {roots})" if roots else ""
        suffix += "".join(f" (storage root {root}: {item.denial})" for root, item in listings.items() if item.denial)
        return [problem + suffix for problem in await run_gil_bound(list_unmatched_patterns, patterns, listings)]

    async def list_files(self, patterns: list[str], roots: list[str]) -> dict[str, Listing]:
        encoded_patterns = encode(patterns)
        payloads = await run_all(
            self._sites.call_site(site, ScanSite("list", site_roots), encoded_patterns)
            for site, site_roots in self._sites.group_by_site(roots).items()
        )
        return {root: listing for payload in payloads for root, listing in decode(payload, dict[str, Listing]).items()}

    async def _drop_failing_root(self, root: str, items: Sequence[FilePattern]) -> None:
        base_name = posixpath.basename(strip_credentials(items[0].pattern))  # Every root must look it up.
        try:
            await self.list_files([base_name, *(item.pattern for item in items)], [root])
        except RegistrationError:
            del self._sites.site_by_root[root]

    async def _match_patterns(self, items: Sequence[FilePattern]) -> dict[str, Listing]:
        patterns = [item.pattern for item in items]
        roots = sorted(self._sites.site_by_root.keys() - {EXTERNAL_ROOT})
        listings = await self.list_files(patterns, roots)
        await self._history.record_listings(listings)
        for root in [root for root in roots if not listings[root].supports_globs]:
            await self._probe_unlisted_root(patterns, listings, root)
        matched_indexes = {index for index, _ in list_matches(listings)}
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
        matches = sorted({match for match in list_matches(listings) if match[0] in absolute_indexes})
        unmatched_indexes = sorted(absolute_indexes - {index for index, _ in matches})
        # An absolute pattern names one replica, and the logical name finds the others.
        named_replicas = _list_replicas(listings)
        other_roots = [root for root in roots if not set(listings[root].matches).issuperset(matches)]
        variants = [(index, glob.escape(name)) for index, name in matches if other_roots and not is_url(name)]
        await self._add_matches(listings, variants, other_roots)
        self.further_replicas = _list_replicas(listings) - named_replicas
        urls = [(index, patterns[index]) for index in unmatched_indexes if is_url(patterns[index])]
        await self._add_matches(listings, urls, [EXTERNAL_ROOT])
        await run_gil_bound(_narrow_matches, patterns, listings)
        return listings

    async def _probe_unlisted_root(self, patterns: list[str], listings: dict[str, Listing], root: str) -> None:
        """Ask `root` for each match of a glob that another root lists, or that was registered under `root`."""
        globs = {index: item for index, item in enumerate(patterns) if glob.has_magic(item) and not is_absolute(item)}
        matches = {match for match in list_matches(listings) if match[0] in globs}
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
            may_be_mirror = self.accepts_mirrors and listings[root].has_only_replicas == "inferred"
            await run_gil_bound(_check_mirror, root, wildcard_globs, listings, may_be_mirror)
            self.unlisted_roots.add(root)

    async def _add_outside_matches(self, patterns: list[str], listings: dict[str, Listing], roots: list[str]) -> None:
        """A match of a wildcard above a storage root is under another root, or is a URL, or fails the scan."""
        matches = sorted({match for listing in listings.values() for match in listing.outside_matches})
        if globs := [match for match in matches if is_url(match[1])]:
            listing = (await self.list_files([url for _, url in globs], [EXTERNAL_ROOT]))[EXTERNAL_ROOT]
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
        new_listings = await self.list_files([pattern for _, pattern in variants], roots)
        for root, listing in new_listings.items():
            extended = listings.setdefault(root, replace(listing, matches=[], empty_directories=[], outside_matches=[]))
            extended.matches += [(variants[index][0], name) for index, name in listing.matches]
            extended.outside_matches += [(variants[index][0], item) for index, item in listing.outside_matches]
            extended.empty_directories += listing.empty_directories
        matched_indexes = {index for index, _ in list_matches(new_listings)}
        return [variant for index, variant in enumerate(variants) if index not in matched_indexes]
