# A change of authority stopped the gateway

**Case:** `gateway-certificate-rotation`.

An independent tester of connectors followed the documented rotation. After the nodes' restart every PUT returned 503.

**Cause.** The gateway read `--certs-dir` once, and set the client's `TLS`.

**Fix.** It sets `GetTLS`, which reads the files for each new connection and keeps the previous ones if they are half
replaced. The server's loader is internal, and the gateway uses only the public client.

**Cost.** Three file reads per connection to a node.

**Test.** `TestNewConnectionsUseRotatedCertificates`.
