# A refused `init` made empty nodes join an existing region

**Found by** an independent tester of the operator's tools (`refused-init-joins-nodes`).

**Symptom.** A drill's `init --from-backup` listed one production address by mistake. It exited 3, but the drill's nodes joined production and got
half of its voters. Stopping them took down most cells.

**Cause.** To resume itself, `init` gave an existing map to every listed node, and a node with a map registers.

**Fix.** The call is refused before any change, unless each node is in that map with its address or already belongs to that region. An interrupted
`init` satisfies this. **Test:** `TestCallAddsNoNodeToAnExistingRegion`.
