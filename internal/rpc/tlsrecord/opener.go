package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
)

const (
	// The buffer of an Opener doubles whenever a read fills it.
	minBufferSize = 1 << 10
	maxBufferSize = 64 << 10
	// maxUselessRecordCount bounds the consecutive records without application data.
	maxUselessRecordCount = 16
	maxMessageSize        = 64 << 10

	alertCloseNotify = 0
)

var errForgedRecord = errors.New("tls: record fails its authentication")

// Opener decrypts incoming data. It is not safe for concurrent use.
type Opener struct {
	// buffer[start:end] is ciphertext. content is decrypted and unread, and lies before it.
	buffer, content []byte
	start, end      int
	// err is permanent, so nothing follows a record that was refused.
	err error
	key trafficKey

	uselessRecordCount int
	// partialMessage is the start of a handshake message that continues in the next record.
	partialMessage    []byte
	isUpdateRequested *atomic.Bool
}

// ReadData is io.Reader.Read for the data that source carries. It reads source only if it has no
// complete record, and passes on its errors. After a temporary one it can be called again.
func (o *Opener) ReadData(source io.Reader, data []byte) (count int, _ error) {
	for count < len(data) && o.err == nil {
		switch record := o.takeRecordIfNeeded(); {
		case len(o.content) > 0:
			copiedSize := copy(data[count:], o.content)
			o.content, count = o.content[copiedSize:], count+copiedSize
		case record != nil:
			o.err = o.openRecord(record)
		case count > 0:
			return count, nil
		case o.err == nil:
			if err := o.fillBuffer(source); err != nil {
				return 0, err
			}
		}
	}
	if count > 0 {
		return count, nil
	}
	return 0, o.err
}

// takeRecordIfNeeded returns nil while there is content, or no complete record.
func (o *Opener) takeRecordIfNeeded() []byte {
	unread := o.buffer[o.start:o.end]
	if len(o.content) > 0 || len(unread) < headerSize {
		return nil
	}
	size := getCiphertextSize(unread)
	if unread[0] != typeApplicationData || size > maxCiphertextSize {
		o.err = fmt.Errorf("tls: record has type %d and %d bytes, expected type %d and at most %d bytes",
			unread[0], size, typeApplicationData, maxCiphertextSize)
		return nil
	}
	if len(unread) < headerSize+size {
		return nil
	}
	o.start += headerSize + size
	return unread[:headerSize+size]
}

func (o *Opener) fillBuffer(source io.Reader) error {
	unread := o.buffer[o.start:o.end]
	if o.end == len(o.buffer) && len(o.buffer) < maxBufferSize {
		o.buffer = make([]byte, min(max(2*len(o.buffer), minBufferSize), maxBufferSize))
	}
	o.start, o.end = 0, copy(o.buffer, unread)
	count, err := source.Read(o.buffer[o.end:])
	o.end += count
	switch {
	case count > 0:
		return nil
	case o.end > 0 && errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}

// openRecord decrypts record in place, and sets content if it carries application data.
func (o *Opener) openRecord(record []byte) error {
	header, ciphertext := record[:headerSize], record[headerSize:]
	plaintext, err := o.key.aead.Open(ciphertext[:0], o.key.takeNonce(), ciphertext, header)
	if err != nil {
		return errForgedRecord
	}
	unpadded := bytes.TrimRight(plaintext, "\x00")
	if len(unpadded) == 0 || len(plaintext) > maxContentSize+1 {
		return fmt.Errorf("tls: record has %d bytes without and %d with padding, expected 1 to %d",
			len(unpadded), len(plaintext), maxContentSize+1)
	}
	content, contentType := unpadded[:len(unpadded)-1], unpadded[len(unpadded)-1]
	if o.uselessRecordCount++; o.uselessRecordCount > maxUselessRecordCount+1 {
		return fmt.Errorf("tls: over %d consecutive records carry no data", maxUselessRecordCount)
	}
	switch {
	case contentType == typeHandshake && len(content) > 0:
		return o.handleMessages(content)
	case len(o.partialMessage) > 0:
	case contentType == typeApplicationData:
		if o.content = content; len(content) > 0 {
			o.uselessRecordCount = 0
		}
		return nil
	case contentType == typeAlert && len(content) == 2 && content[1] == alertCloseNotify:
		return io.EOF
	case contentType == typeAlert && len(content) == 2:
		return &net.OpError{Op: "remote error", Err: tls.AlertError(content[1])}
	}
	return fmt.Errorf("tls: unexpected record of content type %d with %d bytes", contentType, len(content))
}

// handleMessages ignores session tickets, because no connection is resumed.
func (o *Opener) handleMessages(content []byte) error {
	o.partialMessage = append(o.partialMessage, content...)
	for len(o.partialMessage) >= messageHeaderSize {
		messageType, rest := o.partialMessage[0], o.partialMessage[messageHeaderSize:]
		size := int(o.partialMessage[1])<<16 | int(o.partialMessage[2])<<8 | int(o.partialMessage[3])
		switch {
		case size <= maxMessageSize && len(rest) < size:
			return nil
		case size <= maxMessageSize && messageType == messageNewSessionTicket:
			o.partialMessage = rest[size:]
		case messageType == messageKeyUpdate && size == 1 && len(rest) == 1 && rest[0] <= 1:
			o.partialMessage = nil
			if rest[0] == 1 {
				o.isUpdateRequested.Store(true)
			}
			return o.key.updateSecret()
		default:
			return fmt.Errorf("tls: unexpected handshake message of type %d with %d bytes", messageType, size)
		}
	}
	return nil
}
