package index

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newListingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.putKeys("a", "a-1", "a/", "a/x", "a/y/1", "a/y/2", "a0", "b::1", "b:::2", "c/z")
	return f
}

func TestListObjects(t *testing.T) {
	f := newListingFixture(t)
	for _, test := range []struct {
		prefix, delimiter, startAfter string
		maxKeys                       int32
		expected                      string
	}{
		{"", "/", "", 1000, "a a-1 <a/> a0 b::1 b:::2 <c/>"},
		{"", "/", "", 3, "a a-1 <a/> ; a0 b::1 b:::2 ; <c/>"},
		{"a", "/", "", 2, "a a-1 ; <a/> a0"},
		{"a/", "/", "", 1000, "a/ a/x <a/y/>"},
		{"a/y", "/", "", 1, "<a/y/>"},
		{"b", "::", "", 1000, "<b::>"},
		{"b:", "::", "", 1000, "b::1 <b:::>"},
		{"a/", "y", "", 1000, "a/ a/x <a/y>"},
		{"a", "", "a/w", 1000, "a/x a/y/1 a/y/2 a0"},
		{"a", "/", "a/w", 1000, "a0"},
		{"c/", "", "a", 1000, "c/z"},
		{"a/", "", "b", 1000, ""},
		{"a/", "", "a/", 1, "a/x ; a/y/1 ; a/y/2"},
		{"", "", "", 0, ""},
	} {
		request := &pb.ListObjectsRequest{
			Prefix:     test.prefix,
			Delimiter:  test.delimiter,
			StartAfter: test.startAfter,
			MaxKeys:    &test.maxKeys,
		}
		require.Equal(t, test.expected, f.listPages(request), "%+v", test)
	}
}

func TestNextMarkerIsTheLastEntry(t *testing.T) {
	f := newListingFixture(t)
	for maxKeys, expected := range map[int32]string{3: "a/", 4: "a0", 7: ""} {
		require.Equal(t,
			expected,
			f.executeRequest(&pb.ListObjectsRequest{Delimiter: "/", MaxKeys: &maxKeys}).GetListObjects().NextMarker,
		)
	}
}

func TestPageSizeDefaultsToAndIsClampedAtTheMaximum(t *testing.T) {
	f := newFixture(t)
	for i := range maxPageSize + 1 {
		f.putKeys(fmt.Sprintf("%04d%s", i, strings.Repeat("x", i)))
	}
	for _, maxKeys := range []*int32{nil, new(int32(5000))} {
		page := f.executeRequest(&pb.ListObjectsRequest{MaxKeys: maxKeys}).GetListObjects()
		require.True(t, page.IsTruncated)
		require.Len(t, page.Objects, 1000)
		for i, actual := range page.Objects {
			require.Equal(t, fmt.Sprintf("%04d%s", i, strings.Repeat("x", i)), actual.Key)
		}
	}
}

func TestContinuationTokenIsOnlyAPosition(t *testing.T) {
	f := newFixture(t)
	f.putKeys("m", "n")
	token := f.executeRequest(&pb.ListObjectsRequest{MaxKeys: new(int32(1))}).GetListObjects().NextContinuationToken
	f.deleteObject("m", "")
	f.putKeys("c", "x")
	f.moveToNewStore()
	require.Equal(t, "n x", f.listPages(&pb.ListObjectsRequest{ContinuationToken: token, StartAfter: "z"}))
}

func TestCommonPrefixRequiresACurrentObject(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.putKeys("t/1")
	f.deleteObject("t/1", "")
	f.createUpload("u/1")
	require.Empty(t, f.listPages(&pb.ListObjectsRequest{Delimiter: "/"}))
	require.Equal(t,
		[]string{"t/"},
		f.executeRequest(&pb.ListObjectVersionsRequest{Delimiter: "/"}).GetListObjectVersions().CommonPrefixes,
	)
}

// listVersionPage marks latest entries with "*" and appends the next markers after "->".
func (h *history) listVersionPage(request *pb.ListObjectVersionsRequest) string {
	request.VersionIdMarker = cmp.Or(h.ids[request.VersionIdMarker], request.VersionIdMarker)
	page := h.executeRequest(request).GetListObjectVersions()
	for _, listed := range page.Versions {
		listed.Key += ":" + cmp.Or(h.names[listed.VersionId], listed.VersionId)
		if listed.IsLatest {
			listed.Key += "*"
		}
	}
	formatted := formatEntries(page.Versions, page.CommonPrefixes)
	if page.IsTruncated {
		formatted += fmt.Sprintf(
			" -> (%s,%s)",
			page.NextKeyMarker,
			cmp.Or(h.names[page.NextVersionIdMarker], page.NextVersionIdMarker),
		)
	}
	return formatted
}

func TestListObjectVersionsMarkers(t *testing.T) {
	h := buildHistory(t, "")
	h.putKeys("m")
	h.applySteps("enable put:A put:B delete")
	require.Equal(t, "k:d1* k:v2 -> (k,v2)", h.listVersionPage(&pb.ListObjectVersionsRequest{MaxKeys: new(int32(2))}))
	require.Equal(t, "k:v1 m:null*", h.listVersionPage(&pb.ListObjectVersionsRequest{
		KeyMarker:       "k",
		VersionIdMarker: "v2",
	}))
	require.Equal(t, "m:null*", h.listVersionPage(&pb.ListObjectVersionsRequest{KeyMarker: "k"}))
	require.Empty(t, h.listVersionPage(&pb.ListObjectVersionsRequest{KeyMarker: "m", VersionIdMarker: "null"}))

	h.applySteps("delete:d1 delete:v2")
	require.Equal(t, "k:v1* m:null*", h.listVersionPage(&pb.ListObjectVersionsRequest{
		KeyMarker:       "k",
		VersionIdMarker: "v2",
	}))
}

func TestListObjectVersionsRepeatsKeyWhoseNullMarkerIsGone(t *testing.T) {
	h := buildHistory(t, "enable put:A suspend put:B enable put:C")
	request := &pb.ListObjectVersionsRequest{KeyMarker: "k", VersionIdMarker: "null"}
	require.Equal(t, "k:v1", h.listVersionPage(request))
	h.applySteps("delete:null")
	require.Equal(t, "k:v2* k:v1", h.listVersionPage(request))
}

func TestListObjectVersionsResumesAfterCommonPrefix(t *testing.T) {
	h := buildHistory(t, "")
	h.putKeys("t/1", "t/2", "u")
	require.Equal(t, "<t/> -> (t/,)", h.listVersionPage(&pb.ListObjectVersionsRequest{
		Delimiter: "/",
		MaxKeys:   new(int32(1)),
	}))
	require.Equal(t, "u:null*", h.listVersionPage(&pb.ListObjectVersionsRequest{Delimiter: "/", KeyMarker: "t/"}))
}
