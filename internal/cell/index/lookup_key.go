package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// AppendLookupKey appends the storage key of the object that a GET reads. It appends nothing for any other request.
func AppendLookupKey(buffer []byte, routingKey routing.Key, request *cellindexv1.Request) []byte {
	if get := request.GetGetObject(); get != nil {
		return append(appendKeyPrefix(buffer, currentKeyspace, routingKey), get.Key...)
	}
	return buffer
}
