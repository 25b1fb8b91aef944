# A test required `/readyz` of every node as soon as `dev` was ready

**Case:** J42.

`TestDevRegion` got one 503 from `/readyz` at a load average of 220. The failure's text is lost, so this is from reading
the code: `dev` returns once every cell serves, which needs only a majority, and `/readyz` rightly answers 503 while the
node's own replica knows no leader. The test was wrong. It now accepts a 503 with exactly that reason for up to 10 s.

**Review.** A developer who had not written the change read it. The manual promises only that every cell serves, so
the new test is as strict as the promise. Every other reason for a 503 still fails it at once. `dev` does also wait up
to 5 s for healthy cells, so the failure needed a slower follower or an election.
