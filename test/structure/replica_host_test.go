package structure

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The parts around replicahost know no state machine, and only the listed ones know each other.
func TestReplicaHostAndItsPartsKeepTheirBoundaries(t *testing.T) {
	const nodePrefix = module + "internal/node/"
	for importer, allowed := range map[string][]string{
		"replicarecovery": {"replicahost", "replicadir", "datadir"},
		"replicahost":     {"replicadir", "markwitness", "diskspace", "gossip", "witness", "datadir"},
		"replicadir":      {"datadir"},
		"termstart":       {"datadir"},
		"markwitness":     {"witness", "datadir"},
		"diskspace":       {"datadir"},
		"liveness":        {"gossip", "datadir"},
	} {
		for _, imported := range listPackages(t, "-f", `{{join .Imports "\n"}}`, nodePrefix+importer) {
			if name, isNodePackage := strings.CutPrefix(imported, nodePrefix); isNodePackage {
				assert.Contains(t, allowed, name, "import of %s", importer)
			}
		}
		for _, dependency := range listPackages(t, "-deps", nodePrefix+importer) {
			assert.NotRegexp(t, "^"+module+"internal/(cell|control)(/|$)", dependency, "dependency of %s", importer)
		}
	}
}
