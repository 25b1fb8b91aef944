# One short timeout lowered every account's delay limit

**Case:** J32.

The [mutation tests](../mutation-tests.md) showed that any refusal started a cell's overload period, in which the allowed
wait falls from 3.5 s to 250 ms.

**Cause.** One state served the cell's limit and the limit of three quarters of a call's own timeout.

**Fix.** A refusal that only the timeout causes lowers a limit of that account. Ignoring such refusals would have left an
overloading account with short timeouts a long queue for ever. The cost is a map entry per refused account.

**Test.** `TestDelayLimits_ShortTimeoutsLowerOnlyTheLimitOfTheirAccount`.
