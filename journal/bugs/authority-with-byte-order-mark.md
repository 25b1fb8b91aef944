# An appended authority was skipped silently

**Found by** an independent tester of clients (`authority-with-byte-order-mark`), who also suspected a file without a final newline.

**Symptom.** A rotation appended a `ca.crt` that had been saved with a byte order mark. Every step succeeded, and then no new client could connect. Without a
final newline, both certificates were skipped. 2a452cb has it.

**Cause.** Package `pem` skips a block whose marker does not start a line.

**Fix.** `readPEM` replaces a byte order mark by a newline, and separates adjacent markers. The gateway, which imports no internal package, does the same for
`ca.crt`. The reproduction and its control pass.

A second tester appended a file in UTF-16 (`authority-still-skipped`). A file with NUL bytes is now refused, and `cert issue` checks `ca.crt` before it
replaces the certificate, so the rotation stops with the cause. An indented `BEGIN` line is no PEM, and is still skipped.

| Rejected | Reason |
|---|---|
| Decode the file with `textfile.Read` | It removes only a mark at the start, and this one is in the middle |
| Refuse a byte order mark too | The file has a right reading |
| Start a line at every `BEGIN` marker | It would trust a certificate whose first line is commented out |

**Cost.** None.

**Tests.** `TestAppendedAuthorityIsTrustedHoweverItsFileWasSaved`, in package `security` and in the gateway, and
`TestAppendedAuthorityInUTF16StopsARotation` failed without the fix.
