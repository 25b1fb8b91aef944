package replica

import (
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
)

func completeCommands(commands []Command, err error) {
	for i, command := range commands {
		if err == nil {
			prefetchGroupAt(CompleteStep, commands, i, nil)
		}
		command.Complete(err)
	}
}

func isBulkCommand(command Command) bool {
	_, ok := command.(BulkCommand)
	return ok
}

func isFunctionCommand(command Command) bool {
	_, ok := command.(*functionCommand)
	return ok
}

// functionCommand is a Command for which a goroutine waits.
type functionCommand struct {
	function func(kv.Transaction) error
	// rejection is the error that function returned.
	rejection error
	// onComplete may be nil.
	onComplete func()
	result     chan error
}

func (c *functionCommand) Prefetch(kv.Reader) {}

func (c *functionCommand) Evaluate(transaction kv.Transaction) error {
	c.rejection = c.function(transaction)
	return nil
}

func (c *functionCommand) Complete(err error) {
	if c.onComplete != nil {
		c.onComplete()
	}
	if err == nil {
		err = c.rejection
	}
	c.result <- err
}

func (c *functionCommand) waitForResult(ctx context.Context) error {
	select {
	case err := <-c.result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}
