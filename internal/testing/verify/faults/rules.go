package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// ClientAddress is the localAddress of the clients' Network.
	ClientAddress = "client"

	rulePollInterval = 5 * time.Millisecond
)

// Link is one direction between two processes, which are named by their listen addresses.
type Link struct {
	From, To string
}

// ListLinks returns both directions between two groups of addresses.
func ListLinks(first, second []string) (links []Link) {
	for _, a := range first {
		for _, b := range second {
			if a != b {
				links = append(links, Link{a, b}, Link{b, a})
			}
		}
	}
	return links
}

// Rules are the faults that each process of a region applies to itself.
type Rules struct {
	// BlockedLinks hold their bytes, and ResetLinks close their connections.
	BlockedLinks, ResetLinks []Link
	// BadSectorFiles are the paths of the files whose first sector is unreadable.
	BadSectorFiles []string
	// SyncDelay is added to each sync of a file or directory.
	SyncDelay time.Duration

	// replaced is closed when the process has loaded newer rules.
	replaced chan struct{}
}

func writeRules(path string, rules Rules) error {
	content, err := json.Marshal(rules)
	if err != nil {
		return err
	}
	// A sync would delay the end of a fault on a busy disk.
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// followRules returns the rules at path, and updates them until ctx ends. A missing file has none.
func followRules(ctx context.Context, path string) *atomic.Pointer[Rules] {
	var current atomic.Pointer[Rules]
	current.Store(&Rules{replaced: make(chan struct{})})
	var loadedContent []byte
	loadRules := func() {
		content, err := os.ReadFile(path)
		if err != nil || bytes.Equal(content, loadedContent) {
			return
		}
		loadedContent = content
		rules := &Rules{replaced: make(chan struct{})}
		if err := json.Unmarshal(content, rules); err != nil {
			slog.Error("invalid fault rules", "path", path, "error", err)
		}
		close(current.Swap(rules).replaced)
	}
	loadRules()
	go func() {
		for concurrent.Sleep(ctx, rulePollInterval) {
			loadRules()
		}
	}()
	return &current
}

// RuleFile combines the rules of concurrent faults in the file at Path.
type RuleFile struct {
	Path string

	mutex  sync.Mutex
	active []*Rules
}

// ApplyDuring adds rules to the file while action runs.
func (f *RuleFile) ApplyDuring(rules Rules, action func() error) error {
	err := f.setActive(&rules, true)
	if err == nil {
		err = action()
	}
	return errors.Join(err, f.setActive(&rules, false))
}

func (f *RuleFile) setActive(rules *Rules, isActive bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.active = slices.DeleteFunc(f.active, func(other *Rules) bool { return other == rules })
	if isActive {
		f.active = append(f.active, rules)
	}
	var union Rules
	for _, active := range f.active {
		union.BlockedLinks = append(union.BlockedLinks, active.BlockedLinks...)
		union.ResetLinks = append(union.ResetLinks, active.ResetLinks...)
		union.BadSectorFiles = append(union.BadSectorFiles, active.BadSectorFiles...)
		union.SyncDelay = max(union.SyncDelay, active.SyncDelay)
	}
	return writeRules(f.Path, union)
}

// SetPartition blocks both directions between two groups of processes, and
// nothing else. Empty groups heal the network.
func SetPartition(ruleFile string, first, second []*devcluster.Process) error {
	links := ListLinks(devcluster.ListAddresses(first...), devcluster.ListAddresses(second...))
	return writeRules(ruleFile, Rules{BlockedLinks: links})
}
