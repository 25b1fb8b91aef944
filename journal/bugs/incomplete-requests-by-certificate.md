# One certificate's incomplete requests held a budget

**Found by** an independent tester of clients and access, as a variant of
[a case that had been fixed for one connection](stalled-request-bodies.md).

**Symptom.** A viewer that reopened 2,200 calls with only a message header failed every `status` and `garbage pause`. A
limited front end failed 576 of 600 calls of another account.

**Cause.** A step of 64 KiB was reserved before it arrived, and nothing limited a caller's incomplete requests.

**Fix.** Bytes are reserved once they have arrived, and count against a share of their certificate.

**Reruns** on real processes: no command and no call of the other account failed.

**Cost.** gRPC holds 64 KiB more of each request uncounted. Without TLS no caller has a share, because each has every
permission.

**Tests.** `TestGRPCMessageHeadersHoldNoMemory`, `TestOneCertificateCannotHoldABudget`.
