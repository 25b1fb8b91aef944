# A printed command ran a user's account name or key as shell code

**Case:** `printed-command-runs-account-name`, `printed-boundary-runs-key`.

**Found by** an independent tester of the operator's procedures.

**Symptom.** The command of `restore_unfinished` for `acme$(touch injected)/photos` ran `touch`, and restored
`acme/photos`. A pasted boundary ran its key.

**Cause.** Commands were formatted with `%s`, and boundaries with Go's double quotes.

**Fix.** `shell.FormatCommand` quotes each word, adds `--region-id`, and puts an operand that begins with `-` after
`--`. A message ends with the command, since quotes around it would cancel those inside. Boundaries use
`shell.QuoteWord`.

**Options.** Unprintable text needs `$'...'`, which dash 0.5.11 lacks: it then gets other text, and executes nothing.
`"$(printf ...)"` is portable, but drops a final line break. No argument can hold a zero byte.

**Cost.** The table of `bucket partitions` has another form; its JSON is unchanged.

**Test.** `TestShellReturnsQuotedWordsUnchanged`, and the property tests in `internal/cli/printed_text_test.go`, which
use bash and the program's own parser. `TestNoMessageFormatsACommandItself` guards new messages.
