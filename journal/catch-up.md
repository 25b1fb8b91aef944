# Regaining redundancy in a large cell

> **Superseded in part:** the snapshot stream, by [snapshot-files](snapshot-files.md).

## Problem

A replica of a write-heavy cell was cut off for 30 s, fell out of the 64 MiB of retained log, and needed a 6 GB snapshot.
That took 5 minutes, because the limit of 32 MiB/s counts uncompressed bytes.

## Changes

A cell of 6 million objects (590 MB), the whole region on 4 cores of a shared machine. Exploratory, one run each.

| Change | Test | Before | After |
|---|---|---|---|
| Retain a quarter of the store's size, from 64 MiB to 1 GiB | Pause a follower during 350,000 PUTs; time from its resumption to a healthy status | 29.2 s, by snapshot | 1.3 s, from the log |
| 128 MiB/s, and a receiver that pauses for as long as its syncs take | Wipe a replica; time from its first incoming file to the installation | 28.5 s | 12.0 s |

Opening a log reads all of it, so 25 replicas with 1 GiB each would break the bound on a restart. A restart therefore deletes
old flushed segments by their headers. The cost is that a restarted leader can serve only 64 MiB of them.

The limit used to count unflushed entries too. During an incoming move those alone exceed 64 MiB, and a follower that was
slightly behind a flush would have needed a snapshot. It now counts only the entries that are kept for the member.

## Not built

- Resumption. The sender's view ends with its process or its leadership, which were the interruptions observed. Resuming from
  another view needs the log of the whole interval and a receiver state that is a mixture of two indexes.
- Sending Pebble's files unchanged. It would remove the receiver's encoding, but files above the last level cannot be ingested,
  so the receiver would have to replace its open database.

The pause was not measured on a slow disk.
