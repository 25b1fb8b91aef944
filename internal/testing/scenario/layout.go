package scenario

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/textfile"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// Layout is a layout file. docs/contributing/layouts.md documents its keys.
type Layout struct {
	// Base names a layout in the same directory, which supplies the keys that this one omits.
	Base      string   `yaml:"base"`
	Cells     int      `yaml:"cells"`
	InitFlags []string `yaml:"init_flags"`
	NodeFlags []string `yaml:"node_flags"`
	// Traffic holds the defaults of every action.
	Traffic `yaml:",inline"`
	// StartDelay is the set-up time of a load whose start time is fixed in advance.
	StartDelay time.Duration `yaml:"start_delay"`
	Scenarios  []Scenario    `yaml:"scenarios"`
}

func loadLayout(path string) (Layout, error) {
	layout := Layout{StartDelay: defaultStartDelay}
	if err := textfile.DecodeYAML(path, &layout); err != nil || layout.Base == "" {
		return layout, err
	}
	base := layout.Base
	if err := textfile.DecodeYAML(filepath.Join(filepath.Dir(path), base), &layout); err != nil {
		return layout, err
	}
	if layout.Base != base || base != filepath.Base(base) {
		return layout, fmt.Errorf("%s: base is %q, expected a file in the same directory without a base", path, base)
	}
	err := textfile.DecodeYAML(path, &layout)
	return layout, err
}

// Scenario is a sequence of actions, each of which starts when the previous one has ended on all hosts.
type Scenario struct {
	Name string `yaml:"name"`
	// RunCount applies unless scenarios are selected by name. It defaults to 1.
	RunCount int      `yaml:"run_count"`
	Steps    []Action `yaml:"steps"`
}

// Traffic is a data set and the calls to it.
type Traffic struct {
	Workload  string  `yaml:"workload" json:",omitzero"`
	Objects   int     `yaml:"objects" json:",omitzero"`
	Rate      float64 `yaml:"rate" json:",omitzero"`
	FinalRate float64 `yaml:"final_rate" json:",omitzero"`
	Clients   int     `yaml:"clients" json:",omitzero"`
}

// withDefaults also resolves the workload's path, which is relative to layoutDirectory.
func (t Traffic) withDefaults(defaults Traffic, layoutDirectory string) Traffic {
	t.Workload = cmp.Or(t.Workload, defaults.Workload, workload.StandardName)
	if t.Workload != workload.StandardName {
		t.Workload = filepath.Join(layoutDirectory, t.Workload)
	}
	t.Objects, t.Clients = cmp.Or(t.Objects, defaults.Objects), cmp.Or(t.Clients, defaults.Clients)
	t.Rate, t.FinalRate = cmp.Or(t.Rate, defaults.Rate), cmp.Or(t.FinalRate, defaults.FinalRate)
	return t
}

func (t Traffic) buildDataset() (*workload.Dataset, error) {
	spec, err := workload.LoadSpec(t.Workload)
	if err != nil {
		return nil, err
	}
	return workload.NewDataset(spec, t.Objects)
}

// Kind is what an Action does.
type Kind string

// The kinds, grouped by the hosts that perform them.
const (
	// The selected hosts, on their own server process.
	kindStart   Kind = "start"
	kindKill    Kind = "kill"
	kindPause   Kind = "pause"
	kindWipe    Kind = "wipe"
	kindRestart Kind = "restart"
	// A hook or an operator, on the selected hosts.
	kindPowerLoss Kind = "power-loss"
	kindPartition Kind = "partition"
	kindSlowDisk  Kind = "slow-disk"
	// The coordinator.
	kindCommand Kind = "command"
	kindWait    Kind = "wait-until-healthy"
	// All generators.
	kindPreload Kind = "preload"
	kindAudit   Kind = "audit"
	kindLoad    Kind = "load"
	kindFloor   Kind = "floor"
	// NewPlan replaces these by actions of the kinds above.
	kindCreate         Kind = "create"
	kindRollingRestart Kind = "rolling-restart"
	kindRandomFaults   Kind = "random-faults"
)

func (k Kind) isProcessAction() bool {
	return k == kindStart || k == kindKill || k == kindPause || k == kindWipe || k == kindRestart
}

func (k Kind) isExternal() bool { return k == kindPowerLoss || k == kindPartition || k == kindSlowDisk }

func (k Kind) isCoordinatorAction() bool { return k == kindCommand || k == kindWait }

func (k Kind) isGeneratorAction() bool { return k.isBulkJob() || k == kindLoad || k == kindFloor }

func (k Kind) isBulkJob() bool { return k == kindPreload || k == kindAudit }

// Action is a step of a scenario, or happens during a load.
type Action struct {
	Kind  Kind     `yaml:"do"`
	Nodes Selector `yaml:"nodes" json:",omitzero"`
	// At counts from the start of the enclosing load's measurement.
	At time.Duration `yaml:"at" json:",omitzero"`
	// Duration is that of a fault, or the least of a load.
	Duration time.Duration `yaml:"duration" json:",omitzero"`
	Timeout  time.Duration `yaml:"timeout" json:",omitzero"`
	// Interval separates the parts of a rolling restart, or random faults.
	Interval time.Duration `yaml:"interval" json:",omitzero"`

	Arguments string `yaml:"arguments" json:",omitzero"`
	ExitCode  int    `yaml:"exit_code" json:",omitzero"`
	// UsesPrevious selects Options.PreviousBinary for nodes, a command or a load's clients.
	UsesPrevious bool `yaml:"previous" json:",omitzero"`

	Traffic         `yaml:",inline"`
	WatchedBucket   string   `yaml:"watch" json:",omitzero"`
	WatchedTraffic  *Traffic `yaml:"watched_traffic" json:",omitzero"`
	CollectsGarbage bool     `yaml:"collect_garbage" json:",omitzero"`
	During          []Action `yaml:"during" json:",omitzero"`

	Checks []Check `yaml:"checks" json:",omitzero"`
}

// Check compares a measure with upper limits. Without any, it only reports the value.
type Check struct {
	Measure string `yaml:"measure"`
	// From excludes the start of the action's period.
	From     time.Duration `yaml:"from" json:",omitzero"`
	Required *float64      `yaml:"required" json:",omitzero"`
	Target   *float64      `yaml:"target" json:",omitzero"`
}

// listActions returns a and the actions during it. Event.ActionIndex refers to this list.
func (a Action) listActions() []Action { return append([]Action{a}, a.During...) }

func (a Action) String() string {
	description := string(a.Kind)
	if a.Kind == kindCommand {
		words := strings.Fields(a.Arguments)
		description = strings.Join(words[:min(2, len(words))], " ")
	}
	if a.Nodes != "" {
		description += " " + string(a.Nodes)
	}
	if a.At > 0 {
		description += fmt.Sprintf(" at %gs", a.At.Seconds())
	}
	return description
}
