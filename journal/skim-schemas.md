# The schema of a skim

## Problem

Each chunk writes its own file without seeing the others. Three things depended on its values: which lists of a TTree shared
a counter, the type of a column made of Python lists, and whether a file existed at all. RDataFrame and hadd take the schema
of the first file, so they read wrong list lengths without an error.

## Counters

| Option | Outcome |
| --- | --- |
| Share `nJet` where the sizes are equal (commit 0b0f531) | `Jet_selected_pt` had `nJet` in chunks where every jet passed, and its own counter elsewhere. |
| Share by name prefix, and fail where the sizes differ | Not built: it refuses a correct skim, at an arbitrary chunk. |
| One counter per list | Always right, but a skim of NanoAOD gets a second branch for each list. |
| **Share only where the structure proves it** | Fields of one list of records, and branches of the events that were not assigned, which keep their file's counter. Any other list has its own. |

## Types

`[[], []]` has no item type, and `[0, 0]` is an integer column where the next chunk has floats. Failing such a chunk refuses
correct work, and a default type gives files that hadd rejects. Parts with equal column names but different types are therefore
rewritten when they are published. This reuses the combination of small parts: one part of each type joins every group with
an entry count of 0. Skims with one set of types, the usual case, pay nothing. If no type holds all values exactly, the parts
stay as they are.

## Empty skims

A file for every empty chunk would cost a rare selection 6 s per chunk for a wide TTree. One per executor is lost with its
packet. So the chunks that have moments, at most 64 per data set, always write one, and so does an executor's first chunk of
each target, which covers names that only some chunks use. Publication keeps one only if no part has rows.

RDataFrame 6.38 crashes on an empty RNTuple, also on one that it wrote itself. hadd accepts ours.

## NanoEvents

coffea zips `Muon_pt` into `Muon`, and adds global indexes that are valid only within one chunk. A skim undoes both for NanoAOD's
collections, in every format, so any NanoAOD reader works on it. Computed fields are marked in their `__doc__` parameter and
not recognized by name, so a field that the user has replaced is kept.

## Pairing of friends

A natural sort of both sides paired `tt_1.root` with `tt_2_friend.root`. Removing the tokens that the other side lacks would
pair `0, 1, 2` with `3, 1, 2`. Only tokens that all names of one side share are removed now, and the rest must be equal.
Unique entry counts and two explicit lists also pair files; if two rules disagree, the registration fails.

`TTreeIndex` and `kEntriesReshuffled` became an optional field of the basket index. A new interpretation version would have
hashed every registered file again; an executor instead parses a file whose older index it needs to complete.
