# A client could report another account as overloading

**Case:** `forged-overload-report`.

An independent tester of limits made `status` show `account_overloading` for an idle account, with one call of another.

**Cause.** The node authorized the account of a request, but not the one in its report.

**Fix.** The first node that receives a report drops it if the certificate does not cover its account. The counts remain
the client's own word. The fix has no cost.

**Test.** `TestServer_IgnoresAnOverloadReportForAForeignAccount`.
