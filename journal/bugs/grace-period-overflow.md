# A pause released garbage under a very long grace period

**Case:** `grace-period-overflow`.

An independent tester of limits ran `init --garbage-grace-period 2000000h`. After `garbage pause`, a record was delivered
at once.

**Cause.** A pause adds 100 years to the grace period, and a `time.Duration` holds 292. `init` lacked the limit of 366 days
that `garbage grace-period` has.

**Fix.** The cell counts at most 100 years of its grace period, at no cost. A limit in `init` would not have protected the
regions that already have such a setting.

**Test.** `TestPauseWithholdsGarbageDespiteTheLongestGracePeriod`.
