"""The patterns of a fileset that name a skim or its files, which no scan of the storage roots finds."""

import glob
from collections.abc import Awaitable, Callable, Iterable, Sequence

from livehist.model.derived import parse_query_id
from livehist.model.files import DatasetInfo, FilePattern, FileRecord, Manifest, Origin


async def match_skim(
    patterns: Sequence[FilePattern], datasets: Iterable[DatasetInfo], get_manifest: Callable[[str], Awaitable[Manifest]]
) -> tuple[list[FileRecord], Origin | None]:
    """Return the files and the origin of the one skim among `datasets` that all `patterns` refer to, if any."""
    first = patterns[0].pattern
    may_be_name = len(patterns) == 1 and not glob.has_magic(first) and not first.endswith((".root", ".parquet"))
    for info in datasets:
        is_named = may_be_name and info.name == first
        if (
            info.origin
            and info.origin.kind == "snapshot"
            and (is_named or info.origin.query_id == parse_query_id(first))
        ):
            names, manifest = {item.pattern for item in patterns}, await get_manifest(info.manifest_blob)
            files = [file for file in manifest.files if is_named or file.name in names]
            if is_named or len(files) == len(names):
                return files, info.origin
    return [], None
