package objects

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentBytes is several times a page of the longest names, with every byte escaped.
const maxDocumentBytes = 16 << 20

// checkedTransport lets an answer pass for success, or for a missing object, only if it has what S3 sends
// in that case. The library goes by the status, but S3 can fail after it has sent 200, and a proxy can
// answer in its place. Such an answer would read as the last page of a listing, or as a stored object.
type checkedTransport struct{ next http.RoundTripper }

func (t checkedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.next.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	succeeded, download := resp.StatusCode/100 == 2, req.Method == http.MethodGet && req.URL.RawQuery == ""
	missing := download && resp.StatusCode == http.StatusNotFound
	if !succeeded && !missing || succeeded && download && hasObject(req, resp) {
		return resp, nil
	}
	body, err := readDocument(req, resp)
	if err != nil {
		return nil, err
	}
	switch doc := parseDocument(body); {
	case doc.XMLName.Local == "Error" && succeeded:
		resp.StatusCode = http.StatusInternalServerError
	case doc.XMLName.Local == "Error", succeeded && doc.confirms(req, resp):
	default:
		return nil, fmt.Errorf("the answer has status %d, but is not what S3 sends with that: %.100q", resp.StatusCode, body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// hasObject reports whether resp has an object's bytes, from the offset that req asks for.
func hasObject(req *http.Request, resp *http.Response) bool {
	offset := func(span, unit string) string {
		first, _, _ := strings.Cut(strings.TrimPrefix(span, unit), "-")
		return strings.TrimLeft(first, "0")
	}
	return resp.Header.Get("ETag") != "" && offset(req.Header.Get("Range"), "bytes=") == offset(resp.Header.Get("Content-Range"), "bytes ")
}

// readDocument counts the answer's bytes as progress, since S3 sends white space while it completes an upload.
func readDocument(req *http.Request, resp *http.Response) ([]byte, error) {
	defer resp.Body.Close()
	body := io.LimitReader(resp.Body, maxDocumentBytes)
	if a, found := req.Context().Value(attemptKey{}).(*attempt); found {
		body = progressReader{body, a}
	}
	return io.ReadAll(body)
}

// document has the elements that tell S3's answers apart. It is zero if the answer is not XML.
type document struct {
	XMLName     xml.Name
	IsTruncated *bool
	UploadID    string `xml:"UploadId"`
	ETag        string
	blank       bool
}

func parseDocument(body []byte) (doc document) {
	if xml.Unmarshal(body, &doc) != nil {
		return document{blank: len(bytes.TrimSpace(body)) == 0}
	}
	return doc
}

// confirms reports whether d, which is the body of resp, shows that req was carried out.
func (d document) confirms(req *http.Request, resp *http.Response) bool {
	switch query := req.URL.Query(); {
	case query.Has("list-type"):
		return d.IsTruncated != nil
	case query.Has("location"):
		return d.XMLName.Local != ""
	case query.Has("uploads"):
		return d.UploadID != ""
	case req.Method == http.MethodPost:
		return d.ETag != ""
	case req.Method == http.MethodDelete:
		return d.blank
	}
	return req.Method != http.MethodGet && d.blank && resp.Header.Get("ETag") != ""
}
