# One attempt table for the retry policies

## Problem

Four policies decide who retries: `StartupFailures` and `ChunkFailures` at a site, `StartupErrors` and a part of `Availability` at
the leader. They counted failures in ten containers of seven shapes. `Availability` also located chunks, and had 31 attributes.

## Options

| Design | Finding | Outcome |
| --- | --- | --- |
| One table per job, by cause and child, whose record has every policy's fields (d0cca2e3) | Each field meant something else in each policy. The site's half alone was 17 lines longer. | Reverted |
| One rule of rounds and one backoff for all | Three successive attempts at a chunk need not reach three workers, which P4's final retry relies on. | Not built |
| One row type, `Attempts`: by node, the count and the first and last time, in the order of the last failure | Every policy uses the same meaning. A round is a row that is cleared. | Kept |

`control/attempts.py` has the counts, the choice of the least recently failed node, "untried" and "all have failed", and the
backoff's limits. A policy keeps its thresholds. `FailedChunks` has taken the leader's policy out of `Availability`.

The source is 100 lines longer: the table has 76, and the rest is the new class's interface. The gain is one vocabulary, not size.

## What stays apart

- The bitmaps of excluded chunks. A job may have a million failed chunks, and every plan intersects them.
- How a backoff doubles. A worker waits for as long as it has been failing, and the leader doubles with each retry. One formula
  would change when the retries happen.

## Check

In 500 simulator seeds, the digest of every message's time and content is the same before and after.
