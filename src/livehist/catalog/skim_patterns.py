"""The patterns of a fileset that name a skim or its files, which no scan of the storage roots finds."""

import glob
from collections.abc import Awaitable, Callable, Iterable, Sequence

from livehist.errors import RegistrationError
from livehist.model.derived import parse_query_id
from livehist.model.files import DatasetInfo, FilePattern, FileRecord, Manifest, Origin
from livehist.tasks import run_gil_bound


def _collect_names(patterns: Sequence[FilePattern]) -> tuple[set[str], set[str]]:
    """Return the distinct `patterns`, and the IDs of the queries that may have written them."""
    names = {item.pattern for item in patterns}
    return names, set(map(parse_query_id, names))


def _may_be_skim_name(pattern: str) -> bool:
    return not glob.has_magic(pattern) and not pattern.endswith((".root", ".parquet"))


async def match_skim(
    patterns: Sequence[FilePattern], datasets: Iterable[DatasetInfo], get_manifest: Callable[[str], Awaitable[Manifest]]
) -> tuple[list[FileRecord], Origin | None]:
    """Return the files and the origin of the one skim among `datasets` that all `patterns` refer to, if any.

    Raises `RegistrationError` if only some of them do, since a scan would report those as absent.
    """
    names, query_ids = await run_gil_bound(_collect_names, patterns)
    for info in datasets:
        is_named = info.name in names and _may_be_skim_name(info.name)
        if info.origin and info.origin.kind == "snapshot" and (is_named or info.origin.query_id in query_ids):
            files = [file for file in (await get_manifest(info.manifest_blob)).files if is_named or file.name in names]
            if len(patterns) == 1 if is_named else len(files) == len(names):
                return files, info.origin
            if is_named or files:
                raise RegistrationError(
                    f"the skim {info.name!r} is listed together with other files; give it a data set of its own"
                )
    return [], None
