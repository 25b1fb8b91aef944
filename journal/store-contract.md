# The contract with the backup store

Four reports looked separate. Three were the same mistake: an answer of the S3 library was taken for a fact about the store.

## A listing lost a directory

With 1,999 other directories and a file `~note` under the prefix, `backup verify URL` said "holds no backup". The
library yields a response's objects before its prefixes. The page was cut at 1,000 entries and sorted afterwards, so
`~note` became the cursor, and the directories after the cut were never listed.

| Option | Result |
|---|---|
| `Core.ListObjectsV2`, which returns whole responses | It takes no context, so a hung store would block for ever |
| Read 999 further entries before the cut | A second request for every full page |
| Cancel the iterator's context at the 1,000th entry | It yields the rest of the response and sends no request. Kept |

Reading the fix showed a second loss of the same kind. Entries were ordered without their slash, and S3 orders them with
it. A file `ID.txt` at the end of a page therefore hid the directory `ID`. Reading on until no such directory can follow
is unbounded, because `cell-001` could hide `cell`. Both stores now name subdirectories with their slash, and only the
complete listing removes it.

## A cut response failed a restore

The library repeats a request only until its headers arrive. Resuming with `Range` and `If-Match` was the first design.
It needs an ETag, which some proxies remove, and covers neither listings nor a short body with a matching length. So one
loop repeats any call whose response was cut or corrupted, four times, and replaces the single repetition for small blobs.
A timeout is not repeated: four of 2 minutes would only delay the report.

Wrong guess: that a wrapped error survives the library. It replaces any request error whose text has "EOF".

`init --from-backup` called every failure of its plan a refusal. One that ends in a cut response now exits 1.

## DELETE

Google Cloud Storage answers 404 for an absent key, which left `backup_failing` set. Accepting every 404 would let a
proxy's page pass for a deletion, and the library already accepted a page with status 200. Any answer but 204 is now
confirmed by a listing, as a doubtful upload is. A directory store reported a deletion below an empty mount point as
done; it now fails like the other calls.

## Credentials

The library's chain drops each provider's error and sends the request unsigned. Failing without credentials would break
stores that need none. The source now keeps the cause, and adds it to a refusal. The parser's error for a line without
`=` repeats that line, which can be the secret, and `status` would show it to viewers. It is replaced.

The lifecycle rule for versioned buckets follows S3's documented syntax. It has not run against Amazon S3.
