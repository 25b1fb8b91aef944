package index

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// history is the key "k" of a fixture. Its versions are named v1, v2, ... and its
// delete markers d1, d2, ... in order of creation.
type history struct {
	*fixture
	ids, names map[string]string
	counts     map[string]int
}

func buildHistory(t *testing.T, steps string) *history {
	h := &history{newFixture(t), map[string]string{}, map[string]string{}, map[string]int{}}
	h.applySteps(steps)
	return h
}

// applySteps runs the steps enable, suspend, put:LOCATION, delete and delete:VERSION.
func (h *history) applySteps(steps string) {
	for step := range strings.FieldsSeq(steps) {
		switch operation, argument, _ := strings.Cut(step, ":"); {
		case operation == "enable":
			h.enableVersioning()
		case operation == "suspend":
			h.suspendVersioning()
		case operation == "put":
			h.nameVersion("v", h.putObject("k", argument))
		case step == "delete":
			h.nameVersion("d", h.deleteObject("k", "").VersionId)
		default:
			require.Equal(h.t, "delete", operation)
			h.deleteObject("k", cmp.Or(h.ids[argument], argument))
		}
	}
}

func (h *history) nameVersion(prefix, id string) {
	if id != "" && id != nullVersionID {
		h.counts[prefix]++
		name := fmt.Sprint(prefix, h.counts[prefix])
		h.ids[name], h.names[id] = id, name
	}
}

// format returns the history newest first, and checks that every read agrees on it.
func (h *history) format() string {
	var entries []string
	expectedListing := ""
	for i, listed := range h.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions {
		require.Equal(h.t, i == 0, listed.IsLatest)
		name := cmp.Or(h.names[listed.VersionId], listed.VersionId)
		if !listed.DeleteMarker {
			object := h.getObject("k", listed.VersionId)
			name += "(" + string(object.Location) + ")"
			if listed.IsLatest {
				expectedListing = "k"
				requireEqualMessages(h.t, object, h.getObject("k", ""))
			}
		} else if name == nullVersionID {
			name = "null-d"
		}
		entries = append(entries, name)
	}
	require.Equal(h.t, expectedListing, h.listPages(&pb.ListObjectsRequest{}))
	return strings.Join(entries, " ")
}

func TestVersionHistories(t *testing.T) {
	for _, test := range []struct{ setup, before, steps, after, garbage string }{
		{"put:A", "null(A)", "put:B", "null(B)", "A"},
		{"put:A", "null(A)", "delete delete", "", "A"},
		{"put:A", "null(A)", "delete:null", "", "A"},
		{"put:A enable", "null(A)", "put:B", "v1(B) null(A)", ""},
		{"enable", "", "delete delete", "d2 d1", ""},
		{"suspend", "", "delete", "null-d", ""},
		{"put:A enable put:B suspend", "v1(B) null(A)", "put:C", "null(C) v1(B)", "A"},
		{"put:A enable put:B suspend", "v1(B) null(A)", "delete delete", "null-d v1(B)", "A"},
		{"enable put:A suspend delete enable put:B suspend", "v2(B) null-d v1(A)", "delete", "null-d v2(B) v1(A)", ""},
		{"enable put:A put:B", "v2(B) v1(A)", "delete:v2", "v1(A)", "B"},
		{"enable put:A delete", "d1 v1(A)", "delete:d1", "v1(A)", ""},
		{"enable put:A delete put:B", "v2(B) d1 v1(A)", "delete:v2", "d1 v1(A)", "B"},
		{"enable put:B suspend put:A enable put:C", "v2(C) null(A) v1(B)", "delete:null", "v2(C) v1(B)", "A"},
		{"enable put:B suspend put:A enable put:C", "v2(C) null(A) v1(B)", "delete:v2", "null(A) v1(B)", "C"},
		{"enable put: put:B delete:v1", "v2(B)", "delete:v1", "v2(B)", ""},
	} {
		t.Run(test.setup+" then "+test.steps, func(t *testing.T) {
			h := buildHistory(t, test.setup)
			require.Equal(t, test.before, h.format())
			h.applySteps(test.steps)
			require.Equal(t, test.after, h.format())
			require.Equal(t, test.garbage, strings.Join(h.listGarbageLocations(), " "))
		})
	}
}

func TestDeleteObjectReportsMarkers(t *testing.T) {
	h := buildHistory(t, "put:A")
	requireEqualMessages(t, &pb.DeleteObjectResponse{WriteId: h.getObject("k", "").WriteId}, h.deleteObject("k", ""))
	h.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.DeleteObjectRequest{Key: "k", VersionId: sequence(1).String()})

	h.applySteps("enable put:B")
	added := h.deleteObject("k", "")
	require.True(t, added.DeleteMarker)
	requireEqualMessages(t, added, h.deleteObject("k", added.VersionId))
	expected := &pb.DeleteObjectResponse{VersionId: h.ids["v1"], WriteId: h.getObject("k", h.ids["v1"]).WriteId}
	requireEqualMessages(t, expected, h.deleteObject("k", h.ids["v1"]))
}

func TestGetObjectOnDeleteMarker(t *testing.T) {
	h := buildHistory(t, "enable put:A put:B delete delete:v1")
	for range 2 { // Without and with cached names.
		rejection := h.getRejection(&pb.GetObjectRequest{Key: "k"})
		require.ErrorIs(t, rejection, pb.Error_NO_SUCH_KEY)
		require.True(t, rejection.DeleteMarker)
		require.Equal(t, h.ids["d1"], rejection.VersionId)
	}
	require.Equal(t, "B", string(h.getObject("k", h.ids["v2"]).Location))
	h.requireRejection(pb.Error_METHOD_NOT_ALLOWED, &pb.GetObjectRequest{Key: "k", VersionId: h.ids["d1"]})
	h.requireRejection(pb.Error_NO_SUCH_VERSION, &pb.GetObjectRequest{Key: "k", VersionId: h.ids["v1"]})
}

func TestVersionIDsSurviveMoveAndAreNotReused(t *testing.T) {
	h := buildHistory(t, "enable put:A put:B delete:v2")
	h.moveToNewStore()
	h.applySteps("put:C")
	require.Equal(t, "v3(C) v1(A)", h.format())
	require.Greater(t, h.ids["v3"], h.ids["v2"])
}
