# `--nodes-file` omitted listed nodes

**Found by** an independent tester of the operator's tools (`nodes-file-drops-nodes`).

**Symptom.** `maintenance begin` reserved one of two listed voters and exited 0. Stopping both took the cell down.

**Cause.** Any row without a known node and with a field such as `host` became the table's header: the comment `# OPS-4, hosts`, or the row
`node-99,host` with a mistyped name. Later rows were read from the wrong column.

**Fix.** A later header must repeat the first. If the header starts with `#`, a node in any other column is an error. Never taking such a line for
a header was rejected, because spreadsheets start with a column `#`.

**Cost.** Two tables of different layouts in one file are refused. **Test:** `TestParseNodeListNamesTheFirstUnknownWord`.
