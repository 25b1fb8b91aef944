# A backup status that omitted the start of the restore window

**Found by** a search for the cause of "the backup of cell-001 has a gap", which `TestBucketRestoresAreExactUnderRandomFaults` reported
in 1 of about 150 runs of seed 3. The log of that run was not kept; slow uploads alone give the same message.

**Symptom.** For a moment, `backup status` reported a restorable interval shorter than the restore window. The backup was intact.

**Cause.** The leader's check measured the window from the last listed segment, and the status from the last segment with a high-water
mark. While a mark was being uploaded, the check could skip a snapshot that the reported window still needed, and the status then began
at the next snapshot.

**Fix.** The check measures the window from the earlier of the two ends.

**Cost.** The check covers one more interval for the duration of an upload.

**Test.** `TestStatusCoversTheRestoreWindowDuringSlowUploads`.
