# Detecting changed files

## Problem

Three requirements conflict. Copies must match across sites and protocols. An edit in place, at the same size, must be
detected. And the index must be a cache, so it cannot hold the only evidence of what was registered.

## Options

| Option | Why it is not enough |
| --- | --- |
| A sampled fingerprint, with timestamps in the index (the initial design) | An edit between samples is missed once the index is lost, or rebuilt for another data set. |
| Timestamps in the manifest | A file restored from a backup is refused although it is identical. |
| A hash of the whole file as the fingerprint | Registering a URL downloads it, and so does each worker that lacks its index. |

## Choice

The manifest holds a sampled fingerprint and *revisions*: an XXH3-128 of all bytes. URLs first had only a hash of the
server's validators; see url-identity.md. The stored index remembers the stamp (size, inode, mtime, ctime) at which they were computed.

For a wide file of 78 MB in the page cache, the fingerprint takes 0.2 ms and the revision 10 ms, next to 490 ms of uproot.
From a cold disk the revision costs one sequential read of the file, which dominates the registration of 2 GB files. We
accept that cost once per file, because the alternative is a wrong result. metadata-registration.md moves it after the registration.

## Details

- The stamp is compared after each read, so an edit of an open file is detected too. A changed stamp causes a new hash
  rather than an error, since `chmod` and `touch` also change it.
- HTTP and XRootD report whole seconds. The first version would have missed an edit in the second of the previous write.
  Hashing now waits for that second to end, or for one kernel tick on a local file system.
