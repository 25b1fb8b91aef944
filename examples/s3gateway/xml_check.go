package main

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"
)

// openElement is an element whose end checkElements has not reached.
type openElement struct {
	// path is relative to the root element.
	name, path string
	childNames []string
	// isLeaf means that the element holds text, and not elements.
	isLeaf bool
}

// checkElements refuses an XML document of which encoding/xml would skip a part: an unknown or repeated
// element, an attribute, or text between elements. paths are relative to the root element. Each names
// an element with text, or, if it ends in "*", one that may be repeated.
func checkElements(document []byte, paths ...string) error {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	for stack := []openElement{{}}; ; { // The first element stands for the document.
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return s3err.GetAPIError(s3err.ErrMalformedXML)
		}
		switch parent := &stack[len(stack)-1]; token := token.(type) {
		case xml.StartElement:
			child, err := parent.openChild(token, paths)
			if err != nil {
				return err
			}
			stack = append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			if text := bytes.Trim(token, " \t\r\n\ufeff"); !parent.isLeaf && len(text) > 0 {
				return newMalformedXML("the document has the text %.64q where only elements are expected", text)
			}
		}
	}
}

func (e *openElement) openChild(start xml.StartElement, paths []string) (openElement, error) {
	child, isRoot := openElement{name: start.Name.Local}, e.name == ""
	if !isRoot {
		child.path = strings.TrimPrefix(e.path+"/"+child.name, "/")
		child.isLeaf = slices.Contains(paths, child.path)
		isAncestor := func(path string) bool { return strings.HasPrefix(path, child.path+"/") }
		if !child.isLeaf && !slices.ContainsFunc(paths, isAncestor) {
			return child, newNotImplemented("element %s is not supported", child.path)
		}
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Space == "" && attribute.Name.Local != "xmlns" {
			return child, newMalformedXML("element %s has the attribute %s", child.name, attribute.Name.Local)
		}
	}
	switch {
	case isRoot && len(e.childNames) > 0:
		return child, newMalformedXML("element %s follows the root element", child.name)
	case slices.Contains(e.childNames, child.name):
		return child, newMalformedXML("element %s occurs more than once", child.path)
	case !slices.Contains(paths, child.path+"*"):
		e.childNames = append(e.childNames, child.name)
	}
	return child, nil
}

// removeElements returns a copy of document without the elements that have name. It keeps a malformed remainder.
func removeElements(document []byte, name string) (result []byte) {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	for {
		start := decoder.InputOffset()
		token, err := decoder.Token()
		element, isElement := token.(xml.StartElement)
		isRemoved := isElement && element.Name.Local == name
		if isRemoved {
			err = decoder.Skip()
		}
		if err != nil {
			return append(result, document[start:]...)
		}
		if !isRemoved {
			result = append(result, document[start:decoder.InputOffset()]...)
		}
	}
}
