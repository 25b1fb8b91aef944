package main

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	primaryIndex = 0
	pollInterval = 50 * time.Millisecond
	// spareConnectionCount covers the batching clients, and backends of an earlier round that have not exited.
	spareConnectionCount = 72
)

//go:embed postgresql.conf
var serverSettings string

// cluster is a primary and its standbys.
type cluster struct {
	harness.Cluster
	programs            installation
	directory, password string
	addresses           []string
	// adminConnections has one element per replica, for all statements but the generator's.
	adminConnections []*pgx.Conn
	// bucketIDs maps the name of each bucket to its bucket_id.
	bucketIDs                            map[string]int32
	acknowledgedPutCount, failedPutCount atomic.Int64
}

// startCluster returns once every replica holds the data set in its cache.
func startCluster(ctx context.Context, e *harness.Experiment) (*cluster, error) {
	if spec := e.Dataset.Spec; spec.UserMetadataBytes > 0 || spec.Mix.List > 0 && spec.DelimiterListFraction > 0 {
		return nil, fmt.Errorf("workload has user_metadata_bytes %d and delimiter_list_fraction %g, expected 0",
			spec.UserMetadataBytes, spec.DelimiterListFraction)
	}
	programs, err := findInstallation(ctx, *binaryDirectory)
	if err != nil {
		return nil, err
	}
	c := &cluster{programs: programs, directory: filepath.Join(e.Directory, "postgresql"), password: rand.Text()}
	c.Name, c.WaitUntilServing = "PostgreSQL", c.waitForStandbys
	c.addresses, err = harness.ChooseAddresses(harness.MemberCount)
	if err != nil {
		return nil, err
	}
	// The servers may run as another user, which must be able to traverse e.Directory.
	err = cmp.Or(os.Chmod(e.Directory, 0o711), os.Mkdir(c.directory, 0o700), grantOwnership(c.directory))
	if err != nil {
		return nil, err
	}
	// SIGQUIT skips the final checkpoint, and unlike SIGKILL frees the shared memory.
	e.AddCleanup(func() {
		for _, connection := range c.adminConnections {
			connection.Close(context.WithoutCancel(ctx))
		}
		devcluster.TerminateAll(syscall.SIGQUIT, c.Members...)
	})
	for replicaIndex := range harness.MemberCount {
		if err := c.startReplica(ctx, replicaIndex, e.Cores); err != nil {
			return nil, err
		}
	}
	if err := c.WaitForStart(ctx); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := c.preloadDataset(ctx, e.Dataset); err != nil {
		return nil, err
	}
	e.PrintPreloadTime(c.Name, startTime)
	return c, nil
}

func (c *cluster) startReplica(ctx context.Context, replicaIndex int, cores devcluster.CoreAssignment) error {
	name := fmt.Sprint("replica_", replicaIndex)
	dataDirectory := filepath.Join(c.directory, name)
	createFiles := c.copyPrimary
	if replicaIndex == primaryIndex {
		createFiles = c.initializePrimary
	}
	_, port, err := net.SplitHostPort(c.addresses[replicaIndex])
	if err := cmp.Or(err, createFiles(ctx, dataDirectory)); err != nil {
		return err
	}
	server := &devcluster.Process{
		Name:    name,
		LogFile: dataDirectory + ".log",
		Command: c.programs.formatCommand("postgres", "-D", dataDirectory, "-p", port,
			"-c", fmt.Sprint("max_connections=", *independentClientCount+spareConnectionCount)),
	}
	cores.PinServer(replicaIndex, server)
	c.Members = append(c.Members, server)
	if err := server.Start(); err != nil {
		return err
	}
	for deadline := time.Now().Add(harness.StartTimeout); ; {
		connection, err := c.connectToReplica(ctx, replicaIndex)
		if err == nil {
			c.adminConnections = append(c.adminConnections, connection)
			return nil
		}
		if !server.IsRunning() || time.Now().After(deadline) || !concurrent.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w; the log of %s ends with:\n%s", err, name, server.ReadLogTail())
		}
	}
}

func (c *cluster) initializePrimary(ctx context.Context, dataDirectory string) error {
	passwordFile := filepath.Join(c.directory, "password")
	if err := cmp.Or(os.WriteFile(passwordFile, []byte(c.password), 0o600), grantOwnership(passwordFile)); err != nil {
		return err
	}
	_, err := c.programs.runProgram(ctx, nil, "initdb", "--pgdata", dataDirectory, "--username", "postgres",
		"--auth", "scram-sha-256", "--pwfile", passwordFile, "--locale", "C", "--encoding", "UTF8", "--no-sync")
	if err != nil {
		return err
	}
	// The file exists, so it keeps its owner. The standbys get a copy.
	return os.WriteFile(filepath.Join(dataDirectory, "postgresql.conf"), []byte(serverSettings), 0o600)
}

func (c *cluster) copyPrimary(ctx context.Context, dataDirectory string) error {
	_, err := c.programs.runProgram(ctx, []string{"PGPASSWORD=" + c.password}, "pg_basebackup",
		"--dbname", c.formatURL(primaryIndex), "--pgdata", dataDirectory, "--write-recovery-conf",
		"--create-slot", "--slot", filepath.Base(dataDirectory), "--checkpoint", "fast", "--no-sync")
	return err
}

func (c *cluster) formatURL(replicaIndex int) string {
	return "postgres://postgres@" + c.addresses[replicaIndex] + "/postgres?sslmode=disable"
}

func (c *cluster) connectToReplica(ctx context.Context, replicaIndex int) (*pgx.Conn, error) {
	return pgx.Connect(ctx, c.formatURL(replicaIndex)+"&password="+c.password)
}

// executeStatements runs each statement in a transaction of its own.
func (c *cluster) executeStatements(ctx context.Context, replicaIndex int, statements ...string) error {
	for _, statement := range statements {
		if _, err := c.adminConnections[replicaIndex].Exec(ctx, statement); err != nil {
			return fmt.Errorf("execute %q on replica %d: %w", statement, replicaIndex, err)
		}
	}
	return nil
}

// waitForStandbys returns once both standbys count for the quorum, and have replayed all earlier commits.
func (c *cluster) waitForStandbys(ctx context.Context) error {
	connection := c.adminConnections[primaryIndex]
	var flushedLSN string
	if err := connection.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&flushedLSN); err != nil {
		return err
	}
	const query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= $1::pg_lsn"
	for currentCount := 0; ; concurrent.Sleep(ctx, pollInterval) {
		if err := connection.QueryRow(ctx, query, flushedLSN).Scan(&currentCount); err != nil {
			return fmt.Errorf("wait for the standbys, of which %d are current: %w", currentCount, err)
		}
		if currentCount == harness.MemberCount-1 {
			return nil
		}
	}
}

// sumTreeCPUSeconds returns the CPU time of the servers and of their running and exited child processes.
// The servers list their children, because a scan of /proc would delay the generator.
func (c *cluster) sumTreeCPUSeconds() (seconds float64, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), bench.DefaultCallTimeout)
	defer cancel()
	for replicaIndex, connection := range c.adminConnections {
		var childPIDs []int
		if err := connection.QueryRow(ctx, "SELECT array_agg(pid) FROM pg_stat_activity").Scan(&childPIDs); err != nil {
			return 0, err
		}
		// The server comes last, so that it includes each child that exits before its own reading.
		for _, pid := range append(childPIDs, c.Members[replicaIndex].PID()) {
			processSeconds, err := readCPUSeconds(pid)
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH) {
				return 0, err
			}
			seconds += processSeconds
		}
	}
	return seconds, nil
}

// readCPUSeconds includes the exited children of pid.
func readCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	stat.UTime += uint(stat.CUTime + stat.CSTime)
	return stat.CPUTime(), err
}
