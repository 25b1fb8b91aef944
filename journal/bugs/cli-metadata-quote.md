# `object put` dropped a final quotation mark

**Case:** `cli-metadata-quote`.

**Found by** an independent tester of clients.

**Symptom.** `object put --metadata 'title=say "hi"'` stored `say "hi`.

**Cause.** pflag's `StringToString` trims quotation marks.

**Fix.** `pairsValue` replaces it for `--metadata` and `--tags`, and parses CSV only if a pair starts with one. Such a
list cannot contain a line break.

**Test.** `attributes.txtar` in `test/interfaces`.
