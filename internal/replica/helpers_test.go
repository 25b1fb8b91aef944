package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// callTimeout is simulated time, like every duration in these tests.
const callTimeout = 10 * time.Second

type (
	group        = replicatest.Group
	node         = replicatest.Node
	deliveryRule = replicatest.DeliveryRule
)

// runGroup runs test on a simulated clock, once the cell has a leader.
func runGroup(t *testing.T, options replicatest.Options, test func(t *testing.T, g *group, leader *node)) {
	synctest.Test(t, func(t *testing.T) {
		options.Latency = time.Millisecond
		g := replicatest.NewGroup(t, options)
		test(t, g, g.WaitForLeader())
	})
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	t.Cleanup(cancel)
	return ctx
}

func putValue(ctx context.Context, n *node, key, value string) error {
	return n.Replica().Execute(ctx, func(transaction kv.Transaction) error {
		transaction.Set([]byte(key), []byte(value))
		return nil
	})
}

func putValues(t *testing.T, n *node, prefix string, count int) {
	t.Helper()
	for i := range count {
		require.NoError(t, putValue(newContext(t), n, fmt.Sprint(prefix, i), "value"))
	}
}

// readLocalValue returns "" for an absent key.
func readLocalValue(t *testing.T, n *node, key string) string {
	t.Helper()
	view := n.Store().NewView()
	defer view.Close()
	value, _, err := view.Get([]byte(key))
	require.NoError(t, err)
	return string(value)
}

func isNotLeader(err error) bool {
	_, ok := errors.AsType[*replica.NotLeaderError](err)
	return ok
}

// incrementCommand adds 1 to a decimal counter and reports the new value.
type incrementCommand struct {
	key    string
	value  int
	result chan error
}

func proposeIncrement(r *replica.Replica, key string) *incrementCommand {
	command := &incrementCommand{key: key, result: make(chan error, 1)}
	r.Propose(command)
	return command
}

func (c *incrementCommand) Prefetch(reader kv.Reader) { _, _ = readCounter(reader, c.key) }

func (c *incrementCommand) Evaluate(transaction kv.Transaction) error {
	value, err := readCounter(transaction, c.key)
	c.value = value + 1
	transaction.Set([]byte(c.key), []byte(strconv.Itoa(c.value)))
	return err
}

func (c *incrementCommand) Complete(err error) { c.result <- err }

func readCounter(reader kv.Reader, key string) (int, error) {
	value, found, err := reader.Get([]byte(key))
	if !found {
		return 0, err
	}
	return strconv.Atoi(string(value))
}
