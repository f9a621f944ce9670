"""Lookup of a TTree or RNTuple in a ROOT file."""

import uproot

from livehist.errors import ReadError
from livehist.events.formats.interface import ParsedTree, SourceFile
from livehist.events.formats.rntuple import ParsedRNTuple
from livehist.events.formats.streamers import RootFile
from livehist.events.formats.ttree import ParsedTTree

_TTREE_CLASS_NAMES = ["TTree", "TNtuple", "TNtupleD"]


def parse_root_tree(file: SourceFile, tree: str) -> ParsedTree:
    """`tree` is a path such as "directory/Events". Without a ";cycle" suffix it selects the highest cycle."""
    root_file = RootFile(file)
    if root_file.fEND > file.size:
        raise ReadError(f"{file.name} is truncated: it has {file.size} of {root_file.fEND} bytes")
    directory = root_file.root_directory
    if not directory.fSeekKeys:
        raise ReadError(
            f"{file.name} was not closed, so it has no list of its trees; "
            'open it with TFile::Open(path, "UPDATE") to recover what was saved'
        )
    parent_path, _, name = tree.strip("/").rpartition("/")
    parent = directory.get(parent_path) if parent_path else directory
    if isinstance(parent, uproot.ReadOnlyDirectory) and name in parent:
        key = parent.key(name)
        if key.fClassName in _TTREE_CLASS_NAMES:
            return ParsedTTree(key)
        if isinstance(found := key.get(), uproot.behaviors.RNTuple.RNTuple):
            return ParsedRNTuple(found, file)
    tree_names = directory.keys(filter_classname=[*_TTREE_CLASS_NAMES, "ROOT::RNTuple"], cycle=False)
    raise ReadError(f"{file.name} has no tree {tree!r}; its trees are: {', '.join(tree_names) or 'none'}")
