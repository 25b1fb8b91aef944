package bucketfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func readText(t *testing.T, text string) (*SortedFile, error) {
	file, err := Read(t.Context(), strings.NewReader(text), func(int64) {})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, file.Close()) })
	}
	return file, err
}

func listVersions(t *testing.T, text string) (names []string) {
	file, err := readText(t, text)
	require.NoError(t, err)
	for version, err := range file.Versions {
		require.NoError(t, err)
		names = append(names, version.Key+version.VersionId)
	}
	require.Len(t, names, int(file.VersionCount))
	return names
}

func TestVersionsAreSortedNewestFirst(t *testing.T) {
	require.Equal(t, []string{"a1", "a2", "a3", "b1", "b2", "b3", "b4"}, listVersions(t, `
		{"key": "b", "versionId": "4", "lastModifiedMs": 1}
		{"key": "b", "versionId": "2", "lastModifiedMs": 2}
		{"key": "a", "versionId": "3", "lastModifiedMs": 9, "newerVersionCount": 2}
		{"key": "b", "versionId": "3", "lastModifiedMs": 2}
		{"key": "b", "version_id": "1", "last_modified_ms": "1", "is_latest": true}
		{"key": "a", "versionId": "2", "lastModifiedMs": 1, "newerVersionCount": 1}
		{"key": "a", "versionId": "1", "lastModifiedMs": 1}`))
}

func TestRunsAreMergedAndTheFirstInvalidLineIsReported(t *testing.T) {
	padding := strings.Repeat(" ", runSize)
	require.Equal(t, []string{"a", "b", "c", "d"},
		listVersions(t, `{"key":"d"}`+"\n"+`{"key":"b"}`+padding+"\n"+`{"key":"c"}`+"\n"+`{"key":"a"}`))
	_, err := readText(t, "\n{}"+padding+"\n{}")
	require.ErrorContains(t, err, "line 2: key has 0 bytes")
}

func TestErrorsNameTheirLines(t *testing.T) {
	const first = `{"key":"a","isLatest":true,"bucketVersioning":"ENABLED"}` + "\n\n"
	for invalid, expected := range map[string]string{
		`{"key":"b","colour":1}`: `line 3: column 12: unknown field "colour"`,
		`{"key":"b"`:             "expected one complete JSON object on each line",
		`{"key":"b","size":-1}`:  "line 3: size is -1",
		`{"key":"a"}`:            `line 3: version "null" of key "a" is already in line 1`,
		`{"key":"a","versionId":"1","isLatest":true}`: `line 3: the latest version of key "a" is already in line 1`,
		`{"key":"b","bucketVersioning":"SUSPENDED"}`:  "line 3: bucketVersioning is SUSPENDED",
		strings.Repeat("x", maxLineSize+1):            fmt.Sprint("line 3: it has over ", maxLineSize),
	} {
		_, err := readText(t, first+invalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestVersioningFollowsFromTheLines(t *testing.T) {
	for text, expected := range map[string]cellindexv1.Bucket_Versioning{
		``:                                cellindexv1.Bucket_UNVERSIONED,
		`{"key":"a","versionId":"null"}`:  cellindexv1.Bucket_UNVERSIONED,
		`{"key":"a","versionId":"1"}`:     cellindexv1.Bucket_ENABLED,
		`{"key":"a","deleteMarker":true}`: cellindexv1.Bucket_ENABLED,
		`{"key":"a","versionId":"1","bucketVersioning":"SUSPENDED"}`: cellindexv1.Bucket_SUSPENDED,
	} {
		file, err := readText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, file.Versioning, text)
	}
}

func TestExportedLineIsReadAfterPowerShellHasSavedIt(t *testing.T) {
	exported, err := EncodeLines([]*cellindexv1.ObjectVersion{{Key: "é\n<", Size: 1}})
	require.NoError(t, err)
	require.Equal(t, `{"key":"é\n<","size":"1"}`+"\n", string(exported))
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	saved, err := encoder.String(strings.ReplaceAll(string(exported), "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"é\n<"}, listVersions(t, saved))
}
