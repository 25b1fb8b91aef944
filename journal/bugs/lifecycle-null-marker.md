# A page that continued at a `null` marker repeated entries

**Case:** `lifecycle-null-marker`, `lifecycle-deletes-just-expired-version`.

**Found by** two independent testers of the gateway.

**Symptom.** In a suspended bucket, the pass that expired a current version also deleted it permanently, 30 days early.

**Cause.** The page ended at a noncurrent `null` version. The expiry passed that ID to a new delete marker, so the next
page began after the marker and repeated the key without its latest entry. The worker took the old `null` version for
the successor.

**Fix.** In a versioned bucket, `next_version_id_marker` after a `null` entry is the text of its sequence, or empty if
the entry has none and so is the key's oldest. Both forms are valid on the previous release. The gateway sends
`0000000000000000` for the empty one, because an S3 client may keep its previous marker if the element is absent. The
[conditions](lifecycle-without-condition.md) close the loss independently.

**Options.** A new syntax such as `null-SEQUENCE` would fail on older nodes during an upgrade, and could be an imported
ID. If an import has taken the sequence's text as another entry's ID, the marker stays `null`. A caller that passes the
ID `null` itself gives no position, and can still see repeats.

**Cost.** One lookup for a page that ends at such an entry.

**Test.** `TestPageAfterANullEntryRepeatsNoEntry`, `TestVersionListingContinuesAfterAReplacedNullVersion`.
