# Stalled requests held a server's budget

An independent tester of clients opened 3,110 connections that sent all but the last byte of a JSON body. A minute later
the router still refused every other call. Incomplete gRPC messages and stream records did the same.

**Cause.** Bytes are reserved as they arrive, and nothing limited the time until the last one.

**Fix.** All three protocols require 64 KiB of progress per 10 s. One timeout for a whole request would have failed a
message of 64 MiB on a slow link. An authorized caller that keeps opening stalled requests can still fill the budget: the
account is unknown until a request is decoded.

**Cost.** One timer per gRPC message, and a deadline per JSON request.

**Tests.** `TestJSONBodyTimesOutOnlyIfItStalls`, `TestStalledGRPCMessageTimesOut`,
`TestStreamIsClosedOnlyIfItStallsWithinALargeRecord`.
