// Package indextest helps tests that read the index without a network.
package indextest

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// ReceiveResponse returns sent as a client would decode it, which for a listing
// differs from what index.Reader returns. It panics if the encoding is invalid.
func ReceiveResponse(sent *cellindexv1.Response) *cellindexv1.Response {
	if sent.GetListObjects() == nil && sent.GetListObjectVersions() == nil {
		return sent
	}
	received := new(cellindexv1.Response)
	encoded, err := sent.MarshalVT()
	if err == nil {
		err = received.UnmarshalVT(encoded)
	}
	if err != nil {
		panic(err)
	}
	return received
}
