# A second gateway on one data directory removed the first one's uploads

**Found by** an independent tester of the clients, by reading. The test below confirmed it.

**Cause.** A gateway empties `incoming/` when it starts, and took no lock. A second start failed the running uploads, even if it then exited because its port was in use.

**Fix.** The gateway locks the directory first, and names the cause if that fails.

**Test.** `TestSecondGatewayOnADataDirectoryFailsAndRemovesNoUpload`.
