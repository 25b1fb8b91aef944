# A comment in the gateway's credentials file was a valid key

**Found by** an independent tester of the clients. With the lines `# account acme` and `#OLDKEY secret acme`, the access keys `#` and `#OLDKEY` had full access to that account.

**Cause.** Each line of three fields was a key. Other comments were refused, so exactly these seemed to work.

**Fix.** A line whose first field starts with `#` is ignored. A `#` elsewhere stays text, because a secret can start with one.

**Test.** `TestCommentsOfTheCredentialsFileAreNoKeys`. Before the fix, the file had four keys.
