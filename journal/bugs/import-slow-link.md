# An import over a slow link never finished

**Found by** an independent tester of clients (`import-slow-link`). A second tester broke the first fix.

**Symptom.** At 2 Mbit/s, an import of 47 MB failed after 185 s with "cell-001 has been unavailable for 2m0s", and committed nothing. 2a452cb has it.

**Cause.** A batch of 32 MiB had a fixed timeout of 90 s, and the time of its transfer counted as an outage.

**Fix.** A batch ends after 20 s of sending, and the rest of its segments form the next one. Each commit restarts the count of an outage.

**First attempt, undone.** Each sent segment restarted the timeout, so a batch took as long as it needed. With a failover every 60 s, the import then stored
nothing for 485 s and gave no warning (`import-retries-without-end`). Three slow imports held a node's slots for 290 to 414 s instead of 77 s
(`slow-imports-block-other-accounts`), and two outages of 65 s in one batch still added up (`import-outages-accumulate`). All four reproductions and their
controls pass now.

**Completed later.** A third tester showed that results were still reported only after 32 MiB. A resumed import sent its stored versions again, so three
runs of 55 s never finished one of 72 s (`slow-import-resends-stored-versions`), and a refused import kept sending (`refused-import-keeps-sending`). Each
batch is now reported at once, and stored segments are dropped. `TestInterruptedSlowImportContinuesAfterItsStoredVersions` failed without that.

**Cost.** More and smaller batches below about 13 Mbit/s.

**Tests.** `TestImportOverASlowLinkCommitsBetweenFailovers` failed without a fix, and with the first attempt. `TestImportWithoutProgressEnds` checks that the
timeout still works, and passes with each.
