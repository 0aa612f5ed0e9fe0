package tiles

// This file tells the formats of one picture apart.

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"strings"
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

// ListObject reports at most so many tiles of a picture that a page describes in a script. The Body is that object as JSON, in one of
// the forms that OpenSeadragon takes, and the URL is the page's.
func ListObject(d Descriptor, most int) Summary {
	var object struct {
		imageInfo
		deepZoom
		Type, TilesURL string
	}
	_ = json.Unmarshal(d.Body, &object) // as in listJSON
	l := lister{Descriptor: d, room: int64(min(most, MaxTiles))}
	l.resolver.SetBase(d.URL)
	switch {
	case !l.Proceed(len(d.Body)):
	case object.Type == "zoomifytileservice" && object.TilesURL != "":
		l.listZoomify(zoomify{Across: object.Width, Down: object.Height, Side: object.TileSize}, object.TilesURL)
	case object.Folder != "":
		l.listDeepZoom(object.deepZoom)
	case object.OldID+object.ID != "" && strings.Contains(string(object.Context), "image"):
		l.listIIIF(object.imageInfo)
	}
	return l.summary
}

func (l *lister) listXML(body []byte) {
	var d struct {
		XMLName xml.Name
		imageInfo
		deepZoom
		zoomify
	}
	decode := func(into any) error {
		decoder := xml.NewDecoder(bytes.NewReader(body))
		decoder.Strict = false
		decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil } // All that matters is ASCII.
		return decoder.Decode(into)
	}
	if !l.Proceed(len(body)) || decode(&d) != nil && d.XMLName.Local == "" {
		return
	}
	switch d.XMLName.Local {
	case "info":
		l.listIIIF(d.imageInfo)
	case "Image":
		l.listDeepZoom(d.deepZoom)
	case "IMAGE_PROPERTIES":
		l.listZoomify(d.zoomify, "")
	case "krpano":
		var tour tourElement
		l.summary.CutShort = decode(&tour) != nil
		l.listTour(tour)
	}
}
