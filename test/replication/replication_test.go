// Package replication tests `bucket replicate` between two regions of real processes.
package replication

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/changes"
	"github.com/vokara/cellindex/internal/testing/verify/standby"
)

const bucketName = changes.Account + "/" + changes.Bucket

func TestMain(m *testing.M) { devtest.Main(m) }

// regionPair has the source first.
type regionPair struct {
	t       testing.TB
	regions [2]*devtest.Region
	clients [2]*client.Client
}

func startRegions(t testing.TB, cellCount int) *regionPair {
	p, layout := &regionPair{t: t}, devcluster.Layout{CellCount: cellCount, GarbageGracePeriod: time.Millisecond}
	for i := range p.regions {
		p.regions[i] = devtest.Start(t, devcluster.Config{Layout: layout, TLS: true})
		p.clients[i] = p.regions[i].NewClient()
	}
	return p
}

func (p *regionPair) buildCommand(flags ...string) []string {
	endpoints := strings.Join(p.regions[1].Endpoints(), ",")
	flags = append(flags, "--to-endpoints", endpoints, "--to-certs-dir", p.regions[1].CertsDirectory)
	return append([]string{"bucket", "replicate", bucketName}, flags...)
}

func (p *regionPair) exportBuckets() (exports [2][]string) {
	for i, region := range p.clients {
		var err error
		exports[i], err = standby.ExportLines(p.t.Context(), region, changes.Account, changes.Bucket)
		require.NoError(p.t, err)
	}
	return exports
}

// frontEnd writes new keys to whichever region accepts them.
type frontEnd struct {
	*regionPair
	stop      func()
	nextIndex atomic.Int64

	mutex            sync.Mutex
	acknowledgedKeys []string
	// maxPause is the longest time that a write took which began at the source and ended at the destination.
	maxPause time.Duration
}

func (f *frontEnd) start(writerCount int, interval time.Duration) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	f.stop = func() { cancel(); writers.Wait() }
	f.t.Cleanup(f.stop)
	for range writerCount {
		writers.Go(func() {
			for owner := 0; concurrent.Sleep(ctx, interval); {
				index, previousOwner, startTime := f.nextIndex.Add(1), owner, time.Now()
				key := fmt.Sprintf("%c/%d", 'A'+index%26, index) // A changes.Load deletes the keys after its own.
				request := &cellindexv1.PutObjectRequest{
					Account: changes.Account, Bucket: changes.Bucket, Key: key, Location: []byte(key),
				}
				_, err := f.clients[owner].PutObject(ctx, request)
				for errors.Is(err, cellindexv1.Error_INVALID_BUCKET_STATE) {
					time.Sleep(5 * time.Millisecond)
					owner = 1 - owner
					_, err = f.clients[owner].PutObject(ctx, request)
				}
				if err == nil {
					f.recordWrite(key, owner != previousOwner, time.Since(startTime))
				}
			}
		})
	}
}

func (f *frontEnd) recordWrite(key string, hasChangedRegion bool, duration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.acknowledgedKeys = append(f.acknowledgedKeys, key); hasChangedRegion {
		f.maxPause = max(f.maxPause, duration)
	}
}

// finishAfterCutover stops f once it has written to the destination, which must then have every acknowledged write.
func (f *frontEnd) finishAfterCutover() {
	require.Eventually(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.maxPause > 0
	}, devtest.Timeout, 100*time.Millisecond)
	f.stop()
	locations := map[string]bool{}
	request := &cellindexv1.ExportBucketRequest{Account: changes.Account, Bucket: changes.Bucket}
	require.NoError(
		f.t,
		f.clients[1].ExportBucket(f.t.Context(), request, func(page *cellindexv1.ExportBucketResponse) error {
			for _, version := range page.Versions {
				locations[string(version.Location)] = true
			}
			return nil
		}),
	)
	require.Empty(f.t, slices.DeleteFunc(f.acknowledgedKeys, func(key string) bool { return locations[key] }))
}

// superviseFollower runs `bucket replicate --follow` until ctx ends. It starts the command again whenever that has
// exited, and kills it for each value of kills.
func (p *regionPair) superviseFollower(ctx context.Context, kills <-chan struct{}) {
	for concurrent.Sleep(ctx, 100*time.Millisecond) {
		runContext, kill := context.WithCancel(ctx)
		go func() {
			select {
			case <-kills:
				kill()
			case <-runContext.Done():
			}
		}()
		command := p.regions[0].NewCommand(runContext, p.buildCommand("--follow")...)
		command.Cancel = func() error { return command.Process.Kill() }
		output, err := command.CombinedOutput()
		p.t.Logf("the follower has ended with %v:\n%s", err, output)
		// It fails only if it starts while a whole region is down.
		if runContext.Err() == nil && !strings.Contains(string(output), "routing map") {
			p.t.Error("the follower has exited")
		}
		kill()
	}
}

func TestRegionsConvergeWhileBothAndTheReplicatorAreKilled(t *testing.T) {
	t.Parallel()
	p, seed := startRegions(t, 2), rand.Uint64()
	t.Logf("seed %d", seed)
	random, source, destination := rand.New(rand.NewPCG(seed, 0)), p.regions[0], p.regions[1]
	load, err := changes.Start(t.Context(), changes.Config{Client: p.clients[0], Seed: seed})
	require.NoError(t, err)
	defer load.Stop()
	front := &frontEnd{regionPair: p}
	front.start(8, 20*time.Millisecond)
	source.RequireCLI("bucket", "split", bucketName, "--at", "N")
	require.Contains(t, source.RequireCLI(p.buildCommand()...), "has caught up")
	destination.RequireCLI("bucket", "split", bucketName, "--at", "key-2")

	ctx, cancel := context.WithCancel(t.Context())
	var supervisor sync.WaitGroup
	kills, stopFollower := make(chan struct{}, 1), func() { cancel(); supervisor.Wait() }
	defer stopFollower()
	supervisor.Go(func() { p.superviseFollower(ctx, kills) })
	for round := range 6 { // Two rounds kill a whole region.
		time.Sleep(time.Duration(500+random.IntN(1500)) * time.Millisecond)
		var victims []*devcluster.Process
		for i, region := range p.regions {
			nodes := region.ListDataNodes()
			if victims = append(victims, nodes[random.IntN(len(nodes))]); round == 2+i {
				victims = append(victims, region.Nodes...)
			}
		}
		for _, victim := range victims {
			victim.Kill()
		}
		if round%2 == 1 && len(kills) == 0 {
			kills <- struct{}{}
		}
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		for _, victim := range victims {
			if !victim.IsRunning() {
				require.NoError(t, victim.Start())
			}
		}
	}
	load.Stop()
	front.stop()
	for deadline := time.Now().Add(devtest.Timeout); ; time.Sleep(200 * time.Millisecond) {
		if exports := p.exportBuckets(); slices.Equal(exports[0], exports[1]) || time.Now().After(deadline) {
			require.Equal(t, exports[0], exports[1])
			break
		}
	}

	stopFollower()
	front.start(8, 20*time.Millisecond)
	require.Contains(t, source.RequireCLI(p.buildCommand("--cutover")...), "Writes paused for")
	front.finishAfterCutover()
}

func TestCommandsRefuseASecondOwner(t *testing.T) {
	t.Parallel()
	p := startRegions(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	source, destination := p.regions[0], p.regions[1]
	require.Contains(t, source.RunCLI(p.buildCommand()...).Stderr, "does not exist")
	source.RequireCLI("bucket", "create", bucketName)
	source.RequireCLI("object", "put", bucketName+"/k", "--location", "A")
	requireRefusal := func(region *devtest.Region, expected string, arguments ...string) {
		result := region.RunCLI(arguments...)
		require.Equal(t, devcluster.RefusalExitCode, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expected)
	}
	requireRefusal(destination, "are both", p.buildCommand()...)
	source.RequireCLI(p.buildCommand()...)
	largest := &cellindexv1.ObjectVersion{Key: strings.Repeat("k", 1024)}
	for number := range int32(10_000) {
		location := fmt.Appendf(nil, "%0256d", number)
		largest.Parts = append(largest.Parts, &cellindexv1.Part{PartNumber: number + 1, Location: location})
	}
	_, err := p.clients[0].PutVersion(ctx,
		&cellindexv1.PutVersionRequest{Account: changes.Account, Bucket: changes.Bucket, Version: largest})
	require.NoError(t, err)
	source.RequireCLI(p.buildCommand()...)
	require.Contains(t, destination.RunCLI("object", "delete", bucketName+"/k").Stderr, "is a standby")

	requireRefusal(destination, "stop its writers", "bucket", "promote", bucketName)
	destination.RequireCLI("bucket", "promote", bucketName, "--confirm")
	destination.RequireCLI("object", "put", bucketName+"/later", "--location", "B")
	requireRefusal(source, "--overwrite", p.buildCommand()...)

	slices.Reverse(p.regions[:])
	require.Contains(t, destination.RequireCLI(p.buildCommand("--overwrite")...), "after 1 writes")
	exports := p.exportBuckets()
	require.True(t, slices.Equal(exports[1], exports[0]))
	require.Equal(t, 4, len(exports[0]))
	require.Contains(t, destination.RequireCLI("bucket", "export", bucketName, t.TempDir()+"/file"), "Change cursor: ")

	requireRefusal(source, "--confirm", "bucket", "delete-standby", bucketName)
	requireRefusal(destination, "is no standby", "bucket", "delete-standby", bucketName, "--confirm")
	source.RequireCLI("bucket", "delete-standby", bucketName, "--confirm")
	require.Contains(t, source.RunCLI("object", "get", bucketName+"/k").Stderr, "does not exist")
}

func TestFormerSourceIsPromotedOnlyWithAHold(t *testing.T) {
	t.Parallel()
	p := startRegions(t, 1)
	source, destination := p.regions[0], p.regions[1]
	source.RequireCLI("bucket", "create", bucketName)
	source.RequireCLI("object", "put", bucketName+"/k", "--location", "A")
	source.RequireCLI(p.buildCommand("--cutover")...)
	result := source.RunCLI("bucket", "promote", bucketName, "--confirm")
	require.Equal(t, devcluster.RefusalExitCode, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "has no hold")

	slices.Reverse(p.regions[:])
	destination.RequireCLI(p.buildCommand()...)
	source.RequireCLI("bucket", "promote", bucketName, "--confirm")
	standby := bucketName + " in region " + p.clients[0].Map().RegionId
	for _, arguments := range [][]string{{standby}, {"misspelled", "--confirm"}} {
		result = destination.RunCLI(append([]string{"bucket", "release-hold", bucketName}, arguments...)...)
		require.Equal(t, devcluster.RefusalExitCode, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, standby)
	}
	for _, expected := range []string{"true", "false"} {
		output := destination.RequireCLI("bucket", "release-hold", bucketName, standby, "--confirm", "--output", "json")
		require.Contains(t, output, expected)
	}
}

func TestCertificateOfOneAccountHoldsGarbageAndCutsOver(t *testing.T) {
	t.Parallel()
	p := startRegions(t, 1)
	p.regions[0].RequireCLI("bucket", "create", bucketName)
	identity := security.Identity{Name: "limited", Role: security.RoleFrontend, Accounts: []string{changes.Account}}
	var arguments []string
	for i, flag := range []string{"--certs-dir", "--to-certs-dir"} {
		directory, err := p.regions[i].IssueCertificate(identity)
		require.NoError(t, err)
		arguments = append(arguments, flag, directory)
	}
	p.regions[0].RequireCLI(append(p.buildCommand(), arguments...)...)
	state, err := p.clients[0].GetBucketStandby(t.Context(),
		&cellindexv1.GetBucketStandbyRequest{Account: changes.Account, Bucket: changes.Bucket})
	require.NoError(t, err)
	require.Len(t, state.Holds, 1)
	p.regions[0].RequireCLI(append(p.buildCommand("--cutover"), arguments...)...)
}

// These are the steps of docs/using/bucket-replication.md.
func TestMigrationFromAnotherIndexIntoASplitBucket(t *testing.T) {
	t.Parallel()
	region, ctx := devtest.Start(t, devcluster.Config{}), t.Context()
	connected, path := region.NewClient(), filepath.Join(t.TempDir(), "snapshot.jsonl")
	executeRequest := func(body cellindexv1.RequestBody) {
		_, err := connected.Do(ctx, body.Envelope())
		require.NoError(t, err)
	}
	const account, bucket, writerID = changes.Account, changes.Bucket, 7
	region.RequireCLI("bucket", "create", bucketName)
	region.RequireCLI("bucket", "split", bucketName, "--at", "m")
	executeRequest(&cellindexv1.PutBucketStandbyRequest{
		Account: account, Bucket: bucket, Standby: &cellindexv1.BucketStandby{WriterId: writerID, Source: "old index"},
	})
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"a","versionId":"A1","writeId":10}
{"key":"z","versionId":"Z1","writeId":11}
`), 0o600))
	region.RequireCLI("bucket", "import", bucketName, path, "--confirm-count=2")
	for _, key := range []string{"a", "z"} {
		require.Contains(t, region.RunCLI("object", "delete", bucketName+"/"+key).Stderr, "is a standby")
	}

	for id, writeID := range map[string]int64{"Z0": 5, "Z2": 12} {
		executeRequest(&cellindexv1.PutVersionRequest{
			Account: account, Bucket: bucket, StandbyWriterId: writerID,
			Version: &cellindexv1.ObjectVersion{Key: "z", VersionId: id, WriteId: writeID},
		})
	}
	executeRequest(&cellindexv1.DeleteObjectRequest{
		Account: account, Bucket: bucket, StandbyWriterId: writerID, Key: "a", VersionId: "A1",
	})
	executeRequest(&cellindexv1.PutBucketStandbyRequest{Account: account, Bucket: bucket, IfWriterId: writerID})
	written, err := connected.PutObject(ctx, &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: "z"})
	require.NoError(t, err)
	listed, err := connected.ListObjectVersions(
		ctx,
		&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket},
	)
	require.NoError(t, err)
	var ids []string
	for _, version := range listed.Versions {
		ids = append(ids, version.VersionId)
	}
	require.Equal(t, []string{written.VersionId, "Z2", "Z1", "Z0"}, ids)
}

func TestRecoveredFormerSourceIsNoOwner(t *testing.T) {
	t.Parallel()
	p := startRegions(t, 1)
	source, destination := p.regions[0], p.regions[1]
	source.RequireCLI("automation", "pause")
	source.RequireCLI("bucket", "create", bucketName)
	source.RequireCLI("object", "put", bucketName+"/k", "--location", "shared")
	cell := source.WaitForCell(1)
	staleIndex := slices.IndexFunc(cell.Voters, func(name string) bool { return name != cell.Leader })
	stale, lostNames := source.FindNode(cell.Voters[staleIndex]), slices.Delete(cell.Voters, staleIndex, staleIndex+1)
	// Without the other follower, a write commits only after the stale one has stored it and all before it.
	otherFollower := source.FindNode(lostNames[slices.IndexFunc(lostNames, func(name string) bool {
		return name != cell.Leader
	})])
	otherFollower.Kill()
	source.RequireCLI("object", "put", bucketName+"/l", "--location", "other")
	require.NoError(t, otherFollower.Start())
	stale.Kill()
	source.RequireCLI(p.buildCommand("--cutover")...)
	for _, name := range lostNames {
		source.FindNode(name).Kill()
		require.NoError(t, os.RemoveAll(source.FindNode(name).DataDirectory))
	}
	for _, name := range append(lostNames, stale.Name) {
		require.NoError(t, source.FindNode(name).Start())
	}
	source.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		return source.RunCLI("cell", "recover", "cell-001", "--discard", strings.Join(lostNames, ","),
			"--keep-uncommitted", "--accept-freed-locations").ExitCode == 0
	})
	source.WaitForCell(1)

	source.RequireCLI("object", "get", bucketName+"/k")
	for _, refused := range [][]string{
		{"object", "delete", bucketName + "/k"}, {"bucket", "promote", bucketName}, p.buildCommand("--overwrite"),
	} {
		require.Contains(t, source.RunCLI(refused...).Stderr, "can have lost a demotion")
	}
	destination.RequireCLI("object", "put", bucketName+"/later", "--location", "later")
	slices.Reverse(p.regions[:])
	destination.RequireCLI(p.buildCommand("--overwrite", "--cutover")...)
	source.RequireCLI("object", "delete", bucketName+"/later")
}
