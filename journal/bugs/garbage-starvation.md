# Writes that kept a garbage page from its delivery

**Found by** an independent tester of the core.

**Symptom.** With 5 million versions of a key, and 20,000 PUTs per second of another account, every `FetchGarbage` failed with "took over
16384 writes while it read the page".

**Cause.** A delivery must withhold the locations that were offered while its page was checked. The leader remembered only the last
16,384 to 32,768 offers of the cell, and the check of a long history outlasted them.

**Fix.** A page registers its locations before the check, and each offer marks them. A longer log would only move the threshold.

**Cost.** One map lookup per write for each page in progress, at most 16.

**Test.** `TestPageOutlastsAnyNumberOfWritesDuringItsCheck`.
