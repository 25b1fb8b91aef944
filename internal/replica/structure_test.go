package replica

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsPointOnlyToEarlierParts(t *testing.T) {
	replicaType := reflect.TypeFor[Replica]()
	partIndexes := map[reflect.Type]int{reflect.PointerTo(replicaType): replicaType.NumField()}
	for part := range replicaType.Fields() {
		partIndexes[reflect.PointerTo(part.Type)] = part.Index[0]
	}
	for part := range replicaType.Fields() {
		for field := range part.Type.Fields() {
			if index, isPart := partIndexes[field.Type]; isPart {
				require.Less(t, index, part.Index[0], "%s.%s points to a later part", part.Type, field.Name)
			}
		}
	}
}

func TestPackageCommentNamesExistingTests(t *testing.T) {
	findTestNames := func(path string) []string {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		return regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(source), -1)
	}
	paths, err := filepath.Glob("*_test.go")
	require.NoError(t, err)
	var existingNames []string
	for _, path := range paths {
		existingNames = append(existingNames, findTestNames(path)...)
	}
	documentedNames := findTestNames("doc.go")
	require.NotEmpty(t, documentedNames)
	require.Subset(t, existingNames, documentedNames)
}
