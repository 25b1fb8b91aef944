package main

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/url"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const listingTimeLayout = "2006-01-02T15:04:05.000Z"

// listingDocument is the XML of an object, version or upload listing. versitygw's own
// documents replace control characters in keys, and separate versions from delete markers.
type listingDocument struct {
	XMLName xml.Name
	// Namespace is not in XMLName, because every entry would then get an xmlns attribute, and s3cmd would skip it.
	Namespace                                string `xml:"xmlns,attr"`
	Name, Bucket, EncodingType               *string
	Prefix, Delimiter, StartAfter            *keyElement
	Marker, NextMarker                       *keyElement
	KeyMarker, NextKeyMarker                 *keyElement
	ContinuationToken, NextContinuationToken *string
	VersionIDMarker                          *string `xml:"VersionIdMarker"`
	NextVersionIDMarker                      *string `xml:"NextVersionIdMarker"`
	UploadIDMarker                           *string `xml:"UploadIdMarker"`
	NextUploadIDMarker                       *string `xml:"NextUploadIdMarker"`
	KeyCount, MaxKeys, MaxUploads            *int32
	IsTruncated                              bool
	Entries                                  []listedEntry
	CommonPrefixes                           []commonPrefix
}

// listedEntry is a Contents, Version, DeleteMarker or Upload element.
type listedEntry struct {
	XMLName                 xml.Name
	Key                     *keyElement
	VersionID               *string `xml:"VersionId"`
	UploadID                *string `xml:"UploadId"`
	IsLatest                *bool
	LastModified, Initiated *string
	ETag, StorageClass      *string
	Size                    *int64
	Owner, Initiator        *ownerElement
}

type commonPrefix struct{ Prefix *keyElement }

type ownerElement struct{ ID, DisplayName string }

// keyElement holds a key, or part of one, as XML.
type keyElement struct {
	Content string `xml:",innerxml"`
}

// listingEncoder builds the document for one request.
type listingEncoder struct {
	// encodingType is empty or, as versitygw has checked, "url".
	encodingType string
	owner        *ownerElement
}

func (g *gateway) newListingEncoder(ctx context.Context) listingEncoder {
	account := g.getAccount(ctx)
	return listingEncoder{string(getExchange(ctx).QueryArgs().Peek("encoding-type")), &ownerElement{account, account}}
}

var pathEscapeReplacer = strings.NewReplacer("+", "%20", "%2F", "/")

func (e listingEncoder) encodeKey(key string) *keyElement {
	if e.encodingType != "" {
		return &keyElement{pathEscapeReplacer.Replace(url.QueryEscape(key))}
	}
	return escapeKey(key)
}

// escapeKey writes a control character as a character reference, as S3 does. A client
// whose XML parser rejects those asks for encoding-type=url.
func escapeKey(key string) *keyElement {
	var content strings.Builder
	for _, character := range key {
		if character < ' ' || character == 0xfffe || character == 0xffff {
			fmt.Fprintf(&content, "&#x%x;", character)
		} else {
			xml.Escape(&content, []byte(string(character)))
		}
	}
	return &keyElement{content.String()}
}

func (e listingEncoder) encodeOptionalKey(key string) *keyElement {
	if key == "" {
		return nil
	}
	return e.encodeKey(key)
}

// listingRequest and listingPage are what the three listings of the index have in common.
type (
	listingRequest interface {
		GetPrefix() string
		GetDelimiter() string
	}
	listingPage interface {
		GetCommonPrefixes() []string
		GetIsTruncated() bool
	}
)

func (e listingEncoder) newDocument(rootName string, request listingRequest, page listingPage) *listingDocument {
	document := &listingDocument{
		XMLName:      xml.Name{Local: rootName},
		Namespace:    s3Namespace,
		EncodingType: omitZero(e.encodingType),
		Prefix:       e.encodeKey(request.GetPrefix()),
		Delimiter:    e.encodeOptionalKey(request.GetDelimiter()),
		IsTruncated:  page.GetIsTruncated(),
	}
	for _, prefix := range page.GetCommonPrefixes() {
		document.CommonPrefixes = append(document.CommonPrefixes, commonPrefix{e.encodeKey(prefix)})
	}
	return document
}

func (e listingEncoder) encodeObject(elementName string, summary *cellindexv1.ObjectSummary) listedEntry {
	entry := listedEntry{
		XMLName:      xml.Name{Local: "DeleteMarker"},
		Key:          e.encodeKey(summary.Key),
		LastModified: formatListingTime(summary.LastModifiedMs),
		Owner:        e.owner,
	}
	if !summary.DeleteMarker {
		entry.XMLName.Local, entry.ETag, entry.Size = elementName, quoteETag(summary.Etag), &summary.Size
		entry.StorageClass = new(cmp.Or(summary.StorageClass, defaultStorageClass))
	}
	return entry
}

// formatListingTime drops the milliseconds, so that the time equals the Last-Modified header.
func formatListingTime(unixMilliseconds int64) *string {
	return new(convertTime(unixMilliseconds).Truncate(time.Second).Format(listingTimeLayout))
}
