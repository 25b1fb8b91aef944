# One table of record kinds

## Problem

Bucket deletion, restore, export, import, the bucket file, verification and the size estimate each listed keyspaces or fields by hand. A new record would
have been omitted silently. The bucket record is positional and the flag byte of a version is full, so neither had room for a setting or an attribute.
Partitions, a change feed and Object Lock need all three.

## The table

Nine keyspaces held 17 kinds: six in that of releases, and four in that of imports. A row is therefore a kind with a key layout, and not a keyspace.

| Question | Kept | Rejected, and not built |
|---|---|---|
| A column | A rule with the functions that the operation calls. "Nothing" is a named rule, so a zero field is an omission | An enum per column: the operations would still switch on kinds, and the table could lie |
| Keeping rows true | The tests create every kind, and compare protocol version, order and deletion with the stored keys. Every fixture fails for a key without a row | Only a check for zero fields |
| Deletion | All checks, and then all writes, because an evaluator cannot roll back | One function per kind: the uploads' refusal would follow the writes of earlier rows |
| Split | The row states the order of the keys. Only current versions, history, uploads and aliases divide at an object key. Parts, completions, garbage, releases, deliveries and claims do not | A split function without a caller |

Verification still decodes only versions, and now the configuration. The other rows say `skipVerification`.

## Settings

`BucketConfiguration` is a protobuf record in a keyspace of its own, written from protocol version 5. A bucket without one has revision 0 and the
versioning of its bucket record, so nothing is migrated, and a bucket with default settings stores nothing.

| Question | Kept | Rejected |
|---|---|---|
| Location | Its own record. The bucket record keeps a copy of the versioning, so a PUT still reads one | A suffix of the bucket record, which every batch rewrites: a policy of 20 KB would be in every log entry |
| Revision | A sequence of the bucket, which is never reused | A counter in the record. **Built first.** It had to outlive the bucket, and the model test reported the remaining row as a leak |
| In a file | `bucketVersioning` stays. `bucketConfiguration` appears only with further settings, and without the revision | Always writing it: the export of a copy would differ from its input, and 6d4c551 could not import it |

The cost is one row for a bucket whose versioning is set, and one read in `PutBucketVersioning`, `DeleteBucket`, a step of a restore and the end of an import.

## Attributes

The attributes of a version were already a list of kinds. `ExtendedAttributes` is one more kind, last in the list, with a protobuf value. A delete marker may
now have the list too. A version without it has the same bytes as before, and a listing stops before it.

A marker byte at the start of the attributes would find it without walking the list. It was rejected because every listing would test for it, whereas a lock
check is needed only in buckets whose configuration enables locks.

Both messages are copied whole, which the tests show with a field that no code names. JSON would drop such a field, so `bucket export` fails on one.
