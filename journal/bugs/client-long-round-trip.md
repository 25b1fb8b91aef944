# A client could not connect over a round trip of 2.2 s

**Found by** an independent tester of clients, as a lead: `client.New` failed whatever its context permitted.

**Cause.** An established stream tolerates 2.5 to 3 s of silence, but three timeouts were shorter: 2 s for the TCP connection, 2 s for a poll of the map, and 5 s for
the three round trips of a gRPC connection with TLS.

**Fix.** The client derives all three from the stream's 3 s. Nodes keep their dial timeout.

Dialing until the caller's deadline was rejected. `New` would then succeed over round trips at which no stream stays open, and the kernel's backoff would delay the
end of a partition.

**Cost.** A client takes 3 s instead of 2 to give up on a dial or a poll. Round trips above 2.5 s still fail, and `status` counts a node as unreachable by a client
above 2 s.

**Test.** `TestClient_WorksWithALongRoundTripToEveryNode`.
