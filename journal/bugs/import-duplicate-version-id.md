# A write after an import repeated an imported version ID

**Found by** an independent tester of clients (`import-duplicate-version-id`), in 4 of 582 random imports.

**Symptom.** A key had 16-digit hexadecimal IDs just above the index's clock, and an older version had a higher ID than the newest. A PUT after the import got
one of those IDs, and the bucket's export could not be imported. 2a452cb has it.

**Cause.** An ID that is out of order becomes an alias, and did not raise the bucket's last sequence.

**Fix.** Every imported ID up to `maxKeptSequence` raises it. The clock reaches higher IDs in the year 2112. The reproduction and its control pass.

**Cost.** Such an alias moves the bucket's later IDs ahead of the clock, as a kept ID already did.

**Test.** `TestWriteAfterAnImportRepeatsNoAliasedVersionID` failed without the fix.
