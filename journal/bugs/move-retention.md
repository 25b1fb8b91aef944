# Results that a move dropped after an outage of its source

**Cases:** `move-retention`, `move-drops-retry-results`.

**Found by** two independent testers, of the request path and of the control plane.

**Symptom.** The source of a running move was down for over 10 minutes. A PUT with a request ID alone then committed, and its repetition
after the move, 23 s later, added a second version.

**Cause.** The destination converted expiry times with the highest offset between the two cells' times that it had seen. The source's time
stands still during an outage, so that offset shortened every later retention by the length of the outage.

**Fix.** Each batch converts its results with its own offset. The highest offset still decides how far span time skips at the activation.

The change has no cost. [That skip was too short](activation-skip-too-short.md).

**Test.** `TestSourceOutageDoesNotShortenTheRetention`.
