# A backup problem outlasted the outage of its store

**Case:** J42.

**Found by** `TestGapIsReportedAndClosedByASnapshot`, which failed now and then.

**Symptom.** The store was reported as absent after the backup had resumed.

**Cause.** A check or scrub that failed during the outage stayed a problem until its next run.

**Fix.** The first upload after an interruption clears both. The check restarts with that upload, and the scrub retries
within 3 s.

**Test.** `TestFailuresOfAnOutageEndWhenTheLogResumes`.
