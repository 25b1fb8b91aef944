# A listing missed the mark of a running cell

**Found by** an independent tester of the operator's tools (`mark-listing-race`).

**Symptom.** On a `file://` store whose `stat` took 5 ms, 2% of the checks of a running source found no mark, and asked for
`--accept-freed-locations`. A recovery could likewise have seen only the mark of an earlier incarnation, and passed.

**Cause.** A listing read the directory and then each file's size. A leader had meanwhile written the next mark and deleted the listed one.

**Fix.** A listing that finds a file gone reads the directory again, and adds the new names. It fails if that happens 16 times in a row.

Repeating an empty listing in each caller was rejected: a listing with only an earlier mark is not empty.

**Cost.** One more read of the directory in such a listing. Each file still needs one `stat`.

**Test.** `TestListingShowsTheReplacementOfAVanishedFile`.
