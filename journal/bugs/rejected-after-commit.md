# `REJECTED` for a committed write

**Case:** `rejected-after-commit`.

**Found by** an independent tester of garbage and retries.

**Symptom.** A PUT committed and its connection broke. The retry used a reissued certificate without the account, and the call ended with
`PERMISSION_DENIED` and the outcome `REJECTED`.

**Cause.** The client took every rejection for the result of all attempts. A node rejects some calls before the cell looks for their
retained result.

**Fix.** After an attempt that may have committed, a rejection is final only if its reply has a span time, which only the cell's
evaluation adds. Any other gives `OUTCOME_UNKNOWN`, with the rejection's message. A list of reasons was no option: `INVALID_ARGUMENT` comes
from both places. The fix needs nothing new from a node, and has no cost.

**Tests.** `TestClient_RejectionByTheNodeDoesNotCoverAnEarlierAttempt`, and `TestClient_RejectionByTheCellCoversAnEarlierAttempt` for
the opposite case.
