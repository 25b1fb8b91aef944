package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger logs the library's messages at debug level. This package logs
// the events that concern an operator itself.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
