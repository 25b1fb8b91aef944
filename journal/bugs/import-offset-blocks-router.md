# An invalid offset held a router's import slot for two minutes

**Case:** `import-offset-blocks-router`. **Found by** an independent tester of limits. Three such calls made every other import through that router fail.

**Cause.** An attempt's timeout grows with the offset, which only the node validates. It was negative for a low offset and overflowed for a high one, so each attempt expired
before it reached the node, and was repeated.

**Fix.** The timeout uses the offset between 0 and 2^40. The node then rejects the segment at once.

**Cost.** None. **Test.** `TestImportWithAnInvalidOffsetIsRejectedAtOnce`.
