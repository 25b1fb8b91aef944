# A POST upload without a final CRLF got 400

**Found by** an independent tester of clients (`post-without-final-crlf`).

**Symptom.** A form with a file above 4 KiB was refused as malformed if nothing followed its closing delimiter. RFC 2046 permits that.

**Cause.** versitygw derives the file's maximum size from `Content-Length`, and assumes a final CRLF.

**Fix.** The gateway adds those two bytes to that maximum. It stores what it reads up to the delimiter, and the policy's size range is checked
separately. Changing the `Content-Length` header was no option: the server would wait for two more bytes.

**Test.** `FormWithoutFinalLineEnd` got 400 without the fix.
