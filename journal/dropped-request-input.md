# Parts of a request were dropped without an error

An independent tester of clients found two cases.

**Unknown nested fields.** A mutation with an undefined field in `system_metadata` or a tag succeeded, because only the
request and the entries of `DeleteObjects` were checked. Each nested message is now checked where it is validated, which
includes the parts of a completion, and an import's segments, options and parts. A walk by reflection would have added
its cost to every PUT. Test: `TestUnknownFieldsOfNestedMessagesAreRejected`.

**Quotation marks.** `object put --metadata 'title=say "hi"'` stored `say "hi`, because pflag's `StringToString` trims
quotation marks. `pairsValue` replaces it for `--metadata` and `--tags`, and parses CSV only if a pair starts with one.
Such a list cannot contain a line break. Test: `attributes.txtar` in `test/interfaces`.
