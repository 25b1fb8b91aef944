# `--size` was rounded down

**Found by** an independent tester of clients and access.

**Symptom.** `--size 4.1MB` stored 4,099,999.

**Cause.** A product of floating-point numbers.

**Fix.** Exact arithmetic. A fraction of a byte without a unit is refused.

**Test.** `TestSizesAreExact` failed without the fix.
