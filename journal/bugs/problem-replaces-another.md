# One problem of a cell replaced another, and ended its alert

**Case:** `backup-failing-ends-during-failure`.

An independent tester of operations made one cell's uploads fail. After 27 s `backup_lagging` replaced `backup_failing`, so
`CellindexBackupBroken` never fired, and the error left `status`.

**Cause.** The status reported only the first matching problem of a backup, and likewise of a serving cell: a full disk hid
`cell_diverged`, `cell_damaged` and `cell_under_replicated`.

**Fix.** Each condition is reported while it holds. Only a diverged backup, and a cell that does not serve, stand for the rest.

**Cost.** One cause can give two problems, and two alerts.

**Test.** `TestNoProblemOfACellHidesAnother`.
