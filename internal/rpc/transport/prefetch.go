package transport

import (
	"crypto/tls"
	"reflect"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// prefetchedBufferSize covers a typical call or reply.
const prefetchedBufferSize = 256

// listObjects adds the objects that each exchange on the stream uses, and that never change their address.
// No other goroutine may use established.
func (s *Stream) listObjects(set *scheduling.WorkingSet, established *socket) {
	set.AddPointer(reflect.ValueOf(s))
	set.AddClosure(s.flushTask)
	set.AddPointer(reflect.ValueOf(s.receiver))
	set.AddPointer(reflect.ValueOf(established))
	set.AddPointer(reflect.ValueOf(established.output))
	set.AddPointer(reflect.ValueOf(established.output.wire))
	if secure, ok := established.plaintext.(*tls.Conn); ok {
		listTLSObjects(set, secure)
	}
}

// listTLSObjects reads the addresses in unexported fields. It skips any field that crypto/tls no longer has.
func listTLSObjects(set *scheduling.WorkingSet, secure *tls.Conn) {
	conn := reflect.ValueOf(secure)
	set.AddPointer(conn)
	set.AddPointer(reflect.ValueOf(secure.NetConn()))
	set.AddPointer(findField(conn, "config"))
	if input := findField(findField(conn, "rawInput"), "buf"); input.Kind() == reflect.Slice {
		set.AddBuffer(input.Bytes(), prefetchedBufferSize)
	}
	for _, direction := range []string{"in", "out"} {
		cipher := findField(findField(conn, direction), "cipher")
		set.AddPointer(cipher)
		set.AddPointer(findField(cipher, "aead"))
	}
}

// findField returns the zero Value unless value is, or points to, a struct that has the field.
func findField(value reflect.Value, name string) reflect.Value {
	for value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer {
		value = value.Elem()
	}
	if value.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return value.FieldByName(name)
}
