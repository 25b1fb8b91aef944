# A missing last log segment went undetected

**Case:** `missing-last-segment`.

An independent tester of disks deleted the newest segment of a stopped replica, 0.15 s after the log had started it. That replica and a
lagging one elected a leader. In a rerun, 174 answers lacked an acknowledged write.

## Cause

The file `synced` identified its segment only by the salt. Without that segment, it looked like an outdated marker and was ignored.

## Fix

A second record in the file holds the segment's number under a constant salt. It is synced after the segment's directory entry and before
the segment takes records, so it also survives a power loss. A log that ends in an earlier segment is corrupt.

## Cost

One more sync for each segment of up to 4 MiB. An existing marker gains the record when its log is opened.

## Test

`TestMissingLastSegmentIsCorruption`.
