package bench

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// RunMain is the main function of a benchmark program. SIGINT and SIGTERM cancel the
// context of run. If run returns an error, the process prints it and exits 1.
func RunMain(run func(context.Context) error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}
