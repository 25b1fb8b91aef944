package structure

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const module = "github.com/vokara/cellindex/"

// groups lists the package groups of docs/design/architecture.md from the top down.
var groups = []string{
	"cmd", "internal/cli", "internal/testing", "internal/router", "internal/node", "client", "internal/control",
	"internal/cell", "internal/replica", "internal/storage", "internal/rpc", "internal/base", "api",
}

func listPackages(t *testing.T, arguments ...string) []string {
	output, err := exec.Command("go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func findGroupIndex(t *testing.T, importPath string) int {
	index := slices.IndexFunc(groups, func(group string) bool {
		return strings.HasPrefix(importPath+"/", module+group+"/")
	})
	require.NotEqual(t, -1, index, "%s belongs to no group", importPath)
	return index
}

func TestImportsPointToTheSameOrALowerGroup(t *testing.T) {
	const format = `{{.ImportPath}} {{join .Imports " "}}`
	for _, line := range listPackages(t, "-f", format, module+"internal/...", module+"client/...", module+"api/...") {
		importer, imports, _ := strings.Cut(line, " ")
		for imported := range strings.FieldsSeq(imports) {
			if strings.HasPrefix(imported, module) {
				assert.LessOrEqual(t, findGroupIndex(t, importer), findGroupIndex(t, imported),
					"%s imports %s", importer, imported)
			}
		}
	}
}

func TestPackagesAvoidForbiddenDependencies(t *testing.T) {
	const (
		raft    = "go.etcd.io/raft/v3"
		pebble  = "github.com/cockroachdb/pebble/v2"
		minio   = "github.com/minio/minio-go/v7"
		control = module + "internal/control"
		upload  = module + "internal/cell/backup/upload"
		index   = module + "internal/cell/index"
	)
	for importer, forbidden := range map[string][]string{
		"client":                     {control, raft, pebble, minio},
		"internal/router":            {control, raft, pebble, minio},
		"internal/node/callserver":   {control},
		"internal/node/replicahost":  {control, index},
		"internal/storage":           {raft},
		"internal/cell/index":        {raft, pebble},
		"internal/control/backup":    {control, upload},
		"internal/control/placement": {control, raft},
	} {
		for _, dependency := range listPackages(t, "-deps", module+importer) {
			assert.NotContains(t, forbidden, dependency, "dependency of %s", importer)
		}
	}
}

func TestClientLinksLittleBeyondGRPCAndProtobuf(t *testing.T) {
	const format = `{{with .Module}}{{.Path}}{{end}}`
	allowed := append(listPackages(t, "-deps", "-f", format, "google.golang.org/grpc"),
		strings.TrimSuffix(module, "/"),
		"github.com/cespare/xxhash/v2",
		"github.com/dchest/siphash",
		"github.com/google/renameio/v2",
		"github.com/planetscale/vtprotobuf",
		"golang.org/x/sync",
		"golang.org/x/time")
	assert.Subset(t, allowed, listPackages(t, "-deps", "-f", format, module+"client"))
}

func TestClientBuildsOnOtherSystems(t *testing.T) {
	for _, system := range []string{"windows", "darwin"} {
		build := exec.Command("go", "build", module+"client/...")
		build.Env = append(build.Environ(), "GOOS="+system)
		output, err := build.CombinedOutput()
		assert.NoError(t, err, "%s: %s", system, output)
	}
}
