package tiles

// This file tells the formats of one picture apart.

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
)

// listJSON reports whether the document describes one picture.
func (l *lister) listJSON(body []byte) bool {
	var d struct {
		imageInfo
		Image deepZoom
	}
	_ = json.Unmarshal(body, &d) // A field of an odd type stays empty, and the others are still read.
	switch {
	case !l.Proceed(len(body)):
	case d.Image.TileSize > 0:
		l.listDeepZoom(d.Image)
	case d.Width > 0 && !isPresentation(string(d.Context)):
		l.listIIIF(d.imageInfo)
	default:
		return false
	}
	return true
}

func (l *lister) listXML(body []byte) {
	var d struct {
		XMLName xml.Name
		imageInfo
		deepZoom
		zoomify
	}
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.Strict = false
	decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil } // All that matters is ASCII.
	if !l.Proceed(len(body)) || decoder.Decode(&d) != nil && d.XMLName.Local == "" {
		return
	}
	switch d.XMLName.Local {
	case "info":
		l.listIIIF(d.imageInfo)
	case "Image":
		l.listDeepZoom(d.deepZoom)
	case "IMAGE_PROPERTIES":
		l.listZoomify(d.zoomify)
	}
}
