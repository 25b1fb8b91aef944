package faults

import (
	"context"
	"log/slog"
	"os"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// Breakpoint stops the first goroutine of a region that logs Message, so that a
// test can inject a fault at an exact step of a protocol. Its state is the name
// of a file beside RuleFile.
type Breakpoint struct {
	RuleFile, Message string
}

func (b Breakpoint) getArmedPath() string   { return b.RuleFile + ".armed." + b.Message }
func (b Breakpoint) getReachedPath() string { return b.RuleFile + ".reached." + b.Message }

// Arm sets the breakpoint for one use.
func (b Breakpoint) Arm() error { return os.WriteFile(b.getArmedPath(), nil, 0o600) }

// IsReached reports whether a goroutine has stopped and Resume has not been called.
func (b Breakpoint) IsReached() bool {
	_, err := os.Stat(b.getReachedPath())
	return err == nil
}

// Resume lets the stopped goroutine continue.
func (b Breakpoint) Resume() error { return os.Remove(b.getReachedPath()) }

// WithBreakpoints returns the logger of a node under test.
func WithBreakpoints(logger *slog.Logger, ruleFile string) *slog.Logger {
	return slog.New(breakpointHandler{logger.Handler(), ruleFile})
}

type breakpointHandler struct {
	slog.Handler
	ruleFile string
}

func (h breakpointHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return breakpointHandler{h.Handler.WithAttrs(attributes), h.ruleFile}
}

func (h breakpointHandler) Handle(ctx context.Context, record slog.Record) error {
	err := h.Handler.Handle(ctx, record)
	if b := (Breakpoint{h.ruleFile, record.Message}); os.Rename(b.getArmedPath(), b.getReachedPath()) == nil {
		for b.IsReached() && concurrent.Sleep(ctx, rulePollInterval) {
		}
	}
	return err
}
