package bucketfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newOptions(garbage *cellindexv1.ExportGarbageResponse) Options {
	return Options{
		ScanGarbage:    func(visit func(*cellindexv1.ExportGarbageResponse) error) error { return visit(garbage) },
		ReportProgress: func(int64) {},
	}
}

func readText(t *testing.T, text string) (*SortedFile, error) {
	return readWithOptions(t, text, newOptions(&cellindexv1.ExportGarbageResponse{}))
}

func writeText(t *testing.T, versions ...*cellindexv1.ObjectVersion) string {
	page := &cellindexv1.ExportBucketResponse{
		Versions: versions, TotalVersionCount: int64(len(versions)), Versioning: cellindexv1.Bucket_SUSPENDED,
	}
	var output strings.Builder
	scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) error { return visit(page) }
	_, err := Write(&output, scanPages, func(_, _ int64) {})
	require.NoError(t, err)
	return output.String()
}

func readWithOptions(t *testing.T, text string, options Options) (*SortedFile, error) {
	file, err := Read(t.Context(), strings.NewReader(text), options)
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
		{"key": "b", "versionId": "4", "lastModifiedMs": 1e11}
		{"key": "b", "versionId": "2", "lastModifiedMs": 2e11}
		{"key": "a", "versionId": "3", "lastModifiedMs": 9e11, "newerVersionCount": 2}
		{"key": "b", "versionId": "3", "lastModifiedMs": 2e11}
		{"key": "b", "version_id": "1", "last_modified_ms": "100000000000", "is_latest": true}
		{"key": "a", "versionId": "2", "lastModifiedMs": 1e11, "newerVersionCount": 1}
		{"key": "a", "versionId": "1", "lastModifiedMs": 1e11}`))
}

func TestRunsAreMergedAndTheFirstInvalidLineIsReported(t *testing.T) {
	padding := strings.Repeat(" ", runSize)
	require.Equal(t, []string{"a", "b", "c", "d"},
		listVersions(t, `{"key":"d"}`+"\n"+`{"key":"b"}`+padding+"\n"+`{"key":"c"}`+"\n"+`{"key":"a"}`))
	_, err := readText(t, "\n{}"+padding+"\n{}")
	require.ErrorContains(t, err, "line 2: key has 0 bytes")
}

func TestErrorsNameTheirLines(t *testing.T) {
	const first = `{"key":"a","isLatest":true,"bucketVersioning":"ENABLED","writeId":5,"bucketVersionCount":2}` + "\n\n"
	for invalid, expected := range map[string]string{
		`{"key":"b","colour":1}`:                `line 3: column 12: unknown field "colour"`,
		`{"key":"b"`:                            "expected one complete JSON object on each line",
		`{"key":"b","size":1}`:                  `line 3: size is 1, but key "b" has no location`,
		`{"key":"b","newerVersionCount":1}`:     `line 3: key "b" lacks its latest version`,
		`{"key":"b","isLatest":false}`:          `line 3: key "b" lacks its latest version`,
		`{"key":"b","is_latest":false}`:         `line 3: key "b" lacks its latest version`,
		`{"key":"b","location":"vol-12"}`:       `line 3: location is "vol-12", expected canonical Base64`,
		`{"key":"b","location":"bB=="}`:         "expected canonical Base64",
		`{"key":"b","location":"bGxs\r\n\r\n"}`: "expected canonical Base64",
		`{"key":"b","lastModifiedMs":18e8}`:     "line 3: last_modified_ms is 1800000000, expected",
		`{"key":"b","lastModifiedMs":18e14}`:    "expected Unix time in milliseconds",
		`{"bucketVersionCount":1}`:              "line 3: key has 0 bytes",

		`{"key":"b","parts":[{"partNumber":1,"location":"vol-13"}]}`:                   "canonical Base64",
		`{"key":"b","parts":[{"partNumber":1,"location":"bA","lastModifiedMs":18e8}]}`: "in milliseconds",

		`{"key":"a","versionId":"1","writeId":6}`:     "line 3: write_id is 6, expected a positive one below 5",
		`{"key":"b","size":-1}`:                       "line 3: size is -1",
		`{"key":"a"}`:                                 `line 3: version "null" of key "a" is already in line 1`,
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
		writeText(t):                                                 cellindexv1.Bucket_SUSPENDED,
		`{"key":"a","versionId":"null"}`:                             cellindexv1.Bucket_UNVERSIONED,
		`{"key":"a","versionId":"1"}`:                                cellindexv1.Bucket_ENABLED,
		`{"key":"a","deleteMarker":true}`:                            cellindexv1.Bucket_ENABLED,
		`{"key":"a","versionId":"1","bucketVersioning":"SUSPENDED"}`: cellindexv1.Bucket_SUSPENDED,
	} {
		file, err := readText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, file.Versioning, text)
	}
}

func TestExportedLineIsReadAfterPowerShellHasSavedIt(t *testing.T) {
	exported := writeText(t, &cellindexv1.ObjectVersion{Key: "é\n<"})
	require.Equal(t, `{"key":"é\n<","bucketVersionCount":"1"}`+"\n", exported)
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	saved, err := encoder.String(strings.ReplaceAll(exported, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"é\n<"}, listVersions(t, saved))
}

func TestEveryTruncationOfAnExportIsRefused(t *testing.T) {
	exported := writeText(t,
		&cellindexv1.ObjectVersion{Key: "a", WriteId: 1},
		&cellindexv1.ObjectVersion{Key: "b", WriteId: 2},
		&cellindexv1.ObjectVersion{Key: "c", WriteId: 3})
	for size := range len(exported) - len("\n") {
		for _, truncated := range []string{exported[:size], exported[len(exported)-size:]} {
			_, err := readText(t, truncated)
			require.Error(t, err, truncated)
		}
	}
	other := writeText(t, &cellindexv1.ObjectVersion{Key: "d", WriteId: 1})
	require.Equal(t, []string{"a", "b", "c", "d"}, listVersions(t, other+writeText(t)+exported))
}

func TestMissingLinesNeedTheExactCount(t *testing.T) {
	for text, count := range map[string]int64{
		``:                                   0,
		`{"key":"a","bucketVersionCount":2}`: 1,
		`{"key":"a","writeId":1}`:            1,
		`{"key":"a"}` + "\n" + `{"key":"a","versionId":"1","newerVersionCount":2}`: 2,
	} {
		_, err := readText(t, text)
		require.ErrorContains(t, err, fmt.Sprint("pass --confirm-count ", count))
		options := newOptions(&cellindexv1.ExportGarbageResponse{})
		options.ConfirmedCount = new(count + 1)
		_, err = readWithOptions(t, text, options)
		require.ErrorContains(t, err, "but --confirm-count is")
		options.ConfirmedCount = &count
		_, err = readWithOptions(t, text, options)
		require.NoError(t, err)
	}
}

func TestLocationBelongsToOneKey(t *testing.T) {
	const first = `{"key":"b","location":"bA=="}` + "\n" + `{"key":"b","versionId":"1","location":"bA=="}` + "\n"
	require.Len(t, listVersions(t, first), 2)
	options := newOptions(&cellindexv1.ExportGarbageResponse{})
	options.AllowSharedLocations = true
	for _, content := range []string{`"location":"bA"`, `"parts":[{"partNumber":1,"location":"bA=="}]`} {
		text := first + `{"key":"a",` + content + "}"
		_, err := readText(t, text)
		require.ErrorContains(t, err, `line 3: location "bA==" of key "a" has another key in line 1`)
		_, err = readWithOptions(t, text, options)
		require.NoError(t, err)
	}
}

func TestLocationsAreCheckedAgainstGarbage(t *testing.T) {
	for name, test := range map[string]struct {
		releasingKeys       []string
		maxCollectedWriteID int64
		expectedError       string
	}{
		"pending":                 {[]string{"a"}, 5, ""},
		"newer than the garbage":  {nil, 4, ""},
		"acknowledged":            {nil, 5, "may have been freed"},
		"delivered":               {[]string{"a", "", "a"}, 5, "has been delivered as garbage"},
		"pending for another key": {[]string{"a", "b", "a"}, 0, "is in a garbage record of another key"},
	} {
		garbage := &cellindexv1.ExportGarbageResponse{MaxCollectedWriteId: test.maxCollectedWriteID}
		for _, key := range test.releasingKeys {
			released := &cellindexv1.ReleasedLocation{Location: []byte("l"), Key: key}
			garbage.Locations = append(garbage.Locations, released)
		}
		const text = `{"key":"a","location":"bA==","writeId":5,"bucketVersionCount":1}`
		if _, err := readWithOptions(t, text, newOptions(garbage)); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, `line 1: location "bA==" of key "a" `+test.expectedError, name)
		}
	}
}

func TestConflictIsFoundAcrossRunsOfClaims(t *testing.T) {
	runs, err := createRunFile(claimFormat)
	require.NoError(t, err)
	defer runs.file.Close()
	claims := claimSet{runs: runs}
	for i := range uint64(maxRunClaimCount + 1) {
		claims.addClaim(claim{subject: fingerprint{high: i % maxRunClaimCount}, owner: i, lineNumber: int64(i + 1)})
	}
	require.Len(t, claims.pending, 1)
	actual, err := claims.findConflict(t.Context())
	require.NoError(t, err)
	require.Equal(t, []int64{1, maxRunClaimCount + 1}, []int64{actual.first.lineNumber, actual.second.lineNumber})
}
