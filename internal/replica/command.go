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

// ServingCommand marks a Command that reads only the keys that its state machine serves, and does not change which.
// It can overtake the commands that wait for the tables of an UnservedCommand.
type ServingCommand interface{ MarkAsServing() }

// UnservedCommand marks the Command of a BulkCommand whose tables have no such key. No ServingCommand waits for them.
type UnservedCommand interface{ MarkAsUnserved() }

func hasMark[Mark any](command Command) bool {
	if bulk, isBulk := command.(BulkCommand); isBulk {
		command = bulk.Command
	}
	_, ok := command.(Mark)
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
