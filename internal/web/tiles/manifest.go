package tiles

// This file has IIIF's Presentation API. Its versions nest their pictures differently, but all mark them alike. So it reads
// a manifest as a stream of objects, and judges each object by its type and by the key under which it lies.

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxNesting bounds the objects and lists that lie within each other.
const maxNesting = 64

// A node is an object or a list that is being read.
type node struct {
	isObject bool
	under    string // the key of the nearest object around it
	key      string // whose value comes next; empty while a key does

	id, kind       string
	isImageService bool
	isPresentation bool
}

// A manifest is what has been found in one so far.
type manifest struct {
	open             []node
	seen             map[string]bool
	pictures         []string // their descriptors
	files, manifests []string
	cutShort         bool
}

func isPresentation(context string) bool {
	return strings.Contains(context, "presentation") || strings.Contains(context, "shared-canvas.org")
}

// listManifest reports a manifest's pictures, sounds and films as embeds. The manifests of a collection are links, on which the scope decides.
func (l *lister) listManifest(body []byte) {
	m := manifest{seen: map[string]bool{}}
	root := m.read(json.NewDecoder(bytes.NewReader(body)), l.Proceed)
	if !root.isPresentation {
		return
	}
	l.summary.CutShort = m.cutShort
	if root.kind == "Collection" {
		l.summary.Allowance = "" // Each of its manifests has tiles of its own.
		for _, ref := range m.manifests {
			l.report(ref, crawl.HopLink)
		}
		return
	}
	l.summary.Allowance = allowancePrefix + strconv.Itoa(min(MaxTiles, MaxManifestTiles/max(len(m.pictures), 1)))
	for _, ref := range slices.Concat(m.pictures, m.files) {
		l.report(ref, crawl.HopEmbed)
	}
}

// read returns the outermost object, as far as that could be read.
func (m *manifest) read(tokens *json.Decoder, proceed func(steps int) bool) (root node) {
	tokens.UseNumber()
	for done := int64(0); ; done = tokens.InputOffset() {
		token, err := tokens.Token()
		if err != nil || len(m.open) > maxNesting || !proceed(int(16+tokens.InputOffset()-done)) {
			m.cutShort = true
			return root
		}
		switch token {
		case json.Delim('{'), json.Delim('['):
			m.open = append(m.open, node{isObject: token == json.Delim('{'), under: m.takeKey()})
		case json.Delim('}'), json.Delim(']'):
			m.close()
		default:
			text, _ := token.(string)
			m.take(text)
		}
		if len(m.open) == 0 {
			return root
		}
		root = m.open[0]
	}
}

// takeKey returns the key of the value that begins.
func (m *manifest) takeKey() string {
	if len(m.open) == 0 {
		return ""
	}
	top := &m.open[len(m.open)-1]
	if !top.isObject {
		return top.under
	}
	key := top.key
	top.key = ""
	return key
}

// take is given each key and each plain value. Those that are no strings are empty.
func (m *manifest) take(text string) {
	last := len(m.open) - 1
	if last < 0 {
		return
	}
	if top := &m.open[last]; top.isObject && top.key == "" {
		top.key = "." + text // so that it is never empty
		return
	}
	key := m.takeKey()
	if last > 0 && !m.open[last].isObject { // A list's values are those of the object around it.
		last--
	}
	switch owner := &m.open[last]; key {
	case ".id", ".@id":
		owner.id = text
	case ".type", ".@type":
		owner.kind = text[strings.IndexByte(text, ':')+1:]
		owner.isImageService = owner.isImageService || strings.HasPrefix(owner.kind, "ImageService")
	case ".@context", ".profile":
		plain := strings.ToLower(text)
		owner.isImageService = owner.isImageService || strings.Contains(plain, "iiif.io/api/image/") || strings.Contains(plain, "/iiif/image-api/") || strings.HasPrefix(plain, "level")
		owner.isPresentation = owner.isPresentation || key == ".@context" && isPresentation(plain)
	case ".thumbnail", ".logo":
		m.add(&m.files, text, 2*MaxPictures)
	}
}

// close judges the object that has ended.
func (m *manifest) close() {
	n := m.open[len(m.open)-1]
	m.open = m.open[:len(m.open)-1]
	isOfEmblem := slices.ContainsFunc(m.open, func(outer node) bool { return outer.under == ".logo" })
	switch {
	case n.id == "":
	case n.under == ".service":
		if n.isImageService && !isOfEmblem {
			m.add(&m.pictures, strings.TrimSuffix(strings.TrimSuffix(n.id, "/info.json"), "/")+"/info.json", MaxPictures)
		}
	case n.kind == "Manifest", n.kind == "Collection":
		if len(m.open) > 0 && n.under != ".partOf" && n.under != ".within" {
			m.add(&m.manifests, n.id, MaxPictures)
		}
	case n.kind == "Image", n.kind == "Sound", n.kind == "Video", n.under == ".thumbnail", n.under == ".logo":
		m.add(&m.files, n.id, 2*MaxPictures)
	}
}

func (m *manifest) add(list *[]string, ref string, most int) {
	switch {
	case ref == "" || m.seen[ref]:
	case len(*list) == most || len(ref) > crawl.MaxURLBytes:
		m.cutShort = true
	default:
		*list, m.seen[ref] = append(*list, ref), true
	}
}
