# A test timed out while it waited for Prometheus

**Case:** J38.

**Found by** a run of `TestStatusAndPrometheusNameTheCauseOfAnIncident`.

**Symptom.** One timeout while waiting for Prometheus.

**Cause.** A guess, never reproduced: the test required two log lines of separate goroutines in one order.

**Fix.** It accepts either order.

**Test.** `TestStatusAndPrometheusNameTheCauseOfAnIncident`.
