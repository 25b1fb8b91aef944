# Three mutants that survived the changes of protocol version 5

Each change had run only its own new mutants. The first run of all of them found three older ones undetected. No product code was wrong.

| Mutant | Why it survived | Change |
|---|---|---|
| `TransferOrderIsNotRepeated` | Every transfer now sends a second order after three ticks, which hid the lost first one | The test also bounds the transfer's simulated time |
| `DeliveryIsNotStoredBeforeProtocolV4` | The test's bucket had the rows of version 5, so its record took another branch of the encoder | The test creates it at version 4, and asserts its encoding |
| `ReopenedLogTrustsPageCache` | The log now [continues its last segment](saturated-restart.md). The planted line hides the last record instead of trusting it, which that test permits | It is `LastRecordIsNotMoved`, with a test that requires the record. `UnmarkedRecordCountsAsDurable` plants the original bug, and has the original test |
