package cli

import (
	"errors"
	"fmt"
)

type exitCode int

const (
	exitSuccess exitCode = iota
	exitFailure
	exitUsage
	exitRefused
	exitWaitTimeout
)

type exitError struct {
	error
	code exitCode
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode makes the process exit with code if a command returns err.
func withExitCode(code exitCode, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// newUsageError reports an invalid argument or flag value.
func newUsageError(name, actual, expected string) error {
	return withExitCode(exitUsage, fmt.Errorf("%s is %q, expected %s", name, actual, expected))
}

func classifyError(err error) exitCode {
	if exit, found := errors.AsType[exitError](err); found {
		return exit.code
	}
	return exitFailure
}
