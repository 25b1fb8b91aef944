# A long foreign location stopped the gateway's collector

**Found by** an independent tester of clients and access.

**Symptom.** A foreign location of 256 letters stopped the collection of its span.

**Cause.** It matched the gateway's pattern, and was too long for a file name.

**Fix.** The pattern bounds the length.

**Test.** `TestLongForeignLocationDoesNotStopCollection` failed without the fix.
