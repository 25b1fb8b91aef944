# A repetition whose deadline outlived the result

**Case:** `later-deadline`.

**Found by** an independent tester of garbage and retries.

**Symptom.** A PUT with a deadline 3 s ahead was repeated with one 60 s ahead, and got the first result. A retry of that second call, 5 s
later, added a version.

**Cause.** Only the first call set the retention.

**Fix.** A result outlives every deadline with which it was returned: a repetition that needs it for longer stores it again. That includes a
repetition without a deadline, which needs 10 minutes. One whose deadline is too far ahead for any retention is refused, as a first call is.

**Cost.** Such a repetition counts toward the quota of results, and can get `OVERLOADED`.

**Test.** `TestRepetitionRetainsTheResultForItsOwnDeadline`.
