package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Kind names a fault.
type Kind string

type phase func(*fault, context.Context) error

// definition describes a kind of fault. Each phase is optional.
type definition struct {
	// prepare runs alone, in a healthy region.
	prepare phase
	// inject starts and ends the fault, concurrently with the others of its round.
	inject phase
	// finish runs alone, once the region has recovered and its operations have ended.
	finish phase

	destroysData, stopsRegion, isExclusive bool
}

var definitions = map[Kind]definition{
	"kill":         {inject: (*fault).killNode},
	"power-loss":   {inject: (*fault).cutRegionPower, stopsRegion: true},
	"pause":        {inject: (*fault).pauseNode},
	"partition":    {inject: (*fault).partitionNode},
	"one-way":      {inject: (*fault).partitionNodeOneWay},
	"depose":       {inject: (*fault).deposeNode},
	"wipe":         {inject: (*fault).wipeDisk, destroysData: true},
	"rollback":     {prepare: (*fault).copyDisk, inject: (*fault).rollBackDisk, destroysData: true},
	"corrupt":      {inject: (*fault).corruptDisk, finish: (*fault).scrubCells, destroysData: true},
	"drain":        {prepare: (*fault).startDrain, finish: (*fault).cancelDrain},
	"add-cell":     {prepare: (*fault).startCellAddition},
	"remove-cell":  {prepare: (*fault).startCellRemoval},
	"recover-cell": {inject: (*fault).destroyAndRecoverCell, isExclusive: true},

	"all-disks-slow": {inject: (*fault).slowDownAllDisks, isExclusive: true},
	"all-paused":     {inject: (*fault).pauseAllNodes, isExclusive: true},

	"zone-kill":       {inject: (*fault).killZone, isExclusive: true},
	"zone-pause":      {inject: (*fault).pauseZone, isExclusive: true},
	"zone-partition":  {inject: (*fault).partitionZone, isExclusive: true},
	"zone-power-loss": {inject: (*fault).cutPowerAndKeepZoneDown, isExclusive: true, stopsRegion: true},
}

// ListKinds returns the names of all faults.
func ListKinds() []string {
	var names []string
	for kind := range continuousKinds {
		names = append(names, string(kind))
	}
	for kind := range definitions {
		names = append(names, string(kind))
	}
	slices.Sort(names)
	return names
}

// ParseKinds validates the names of faults.
func ParseKinds(names []string) (kinds []Kind, err error) {
	for _, name := range names {
		if !slices.Contains(ListKinds(), name) {
			return nil, fmt.Errorf("fault is %q, expected one of %s", name, strings.Join(ListKinds(), ", "))
		}
		kinds = append(kinds, Kind(name))
	}
	return kinds, nil
}

// selectCompatiblePrefix returns the longest prefix of kinds that may share a round.
func selectCompatiblePrefix(kinds []Kind) []Kind {
	for i, kind := range kinds {
		for _, earlierKind := range kinds[:i] {
			earlier, later := definitions[earlierKind], definitions[kind]
			if earlier.isExclusive || later.isExclusive || earlier.destroysData && later.destroysData {
				return kinds[:i]
			}
		}
	}
	return kinds
}
