package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"hash/crc32"
	"iter"
	"path"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/crawl"
)

// indexBlockBytes of index are compressed together. A replay tool loads the first
// key of every block, and then one block for a lookup.
const indexBlockBytes = 512 << 10

// makeWACZ makes all of a WACZ but the archive, which is never copied: it is the
// ZIP's first member, and is read from the store when somebody asks for its bytes.
func (p *product) makeWACZ(j *job, entries iter.Seq2[*Entry, error], files *fileSet) error {
	index, pages := newIndexer(j, files), newPageLists(j, files)
	modified := j.crawl.Created.UTC()
	for e, err := range entries {
		if err == nil {
			err = index.add(e)
		}
		if err == nil {
			err = pages.add(e)
		}
		if err != nil {
			return err
		}
		if e.Time.After(modified) {
			modified = e.Time
		}
	}
	blocks := newBlockIndex(files)
	if err := index.lines.each(blocks.add); err != nil {
		return err
	}
	if err := blocks.flush(); err != nil {
		return err
	}

	members := []member{
		{name: "archive/" + warcName(j.crawl), content: piece{size: p.at.offset}, crc32: p.at.digests.crc32, sha256: p.at.digests.sha256.Sum(nil)},
		blocks.data.member("indexes/index.cdx.gz"),
		blocks.keys.member("indexes/index.idx"),
		pages.main.member("pages/pages.jsonl"),
	}
	if pages.extra != nil {
		members = append(members, pages.extra.member("pages/extraPages.jsonl"))
	}
	manifest, err := describePackage(j.crawl, modified, members)
	if err != nil {
		return err
	}
	digest := fmt.Appendf(nil, `{"path": %q, "hash": %q}`+"\n", manifest.name, hashName(manifest.sha256))
	members = append(members, manifest, bytesMember("datapackage-digest.json", digest))

	headers, directory := layOutZip(members, modified)
	p.head, p.sum = headers[0], manifest.crc32
	for i, m := range members[1:] {
		p.body = append(p.body, bytesPiece(headers[1+i]), m.content)
	}
	p.body = append(p.body, bytesPiece(directory))
	return nil
}

// describePackage uses nothing that can change, such as the crawl's name or the time of asking.
func describePackage(c Crawl, modified time.Time, members []member) (member, error) {
	type resource struct {
		Name  string `json:"name"`
		Path  string `json:"path"`
		Hash  string `json:"hash"`
		Bytes int64  `json:"bytes"`
	}
	var resources []resource
	for _, m := range members {
		resources = append(resources, resource{strings.ToLower(path.Base(m.name)), m.name, hashName(m.sha256), m.content.size})
	}
	data, err := json.MarshalIndent(map[string]any{
		"profile": "data-package", "wacz_version": "1.1.1", "software": "fairshare",
		"title": seedName(c.Seeds[0]), "description": "Crawl " + c.ID,
		"created": c.Created.UTC().Format(time.RFC3339), "modified": modified.Format(time.RFC3339),
		"resources": resources,
	}, "", "  ")
	return bytesMember("datapackage.json", append(data, '\n')), err
}

func hashName(sha256 []byte) string { return "sha256:" + hex.EncodeToString(sha256) }

func bytesMember(name string, data []byte) member {
	sum := sha256.Sum256(data)
	return member{name: name, content: bytesPiece(data), crc32: crc32.ChecksumIEEE(data), sha256: sum[:]}
}

// A draft is a member that is being written.
type draft struct {
	spill *spill
	hash  hash.Hash
}

// newDraft begins with a line that is too short to need the disk.
func newDraft(files *fileSet, opening string) *draft {
	d := &draft{&spill{files: files}, sha256.New()}
	d.Write([]byte(opening))
	return d
}

func (d *draft) Write(p []byte) (int, error) {
	d.hash.Write(p)
	return d.spill.Write(p)
}

func (d *draft) member(name string) member {
	return member{name: name, content: d.spill.piece(d.spill.size), crc32: d.spill.sum, sha256: d.hash.Sum(nil)}
}

// pageLists keep the list that a replay tool loads at once to a size that it can load.
type pageLists struct {
	files       *fileSet
	main, extra *draft
	room        int // in main, for pages other than seeds
}

func newPageLists(j *job, files *fileSet) *pageLists {
	return &pageLists{files: files, main: newDraft(files, pagesHeader("pages", "Pages")), room: j.sizes.mainPages}
}

func pagesHeader(id, title string) string {
	return fmt.Sprintf(`{"format": "json-pages-1.0", "id": %q, "title": %q}`+"\n", id, title)
}

func (l *pageLists) add(e *Entry) error {
	way := crawl.Entry{Path: e.Hops}
	isHTML := strings.EqualFold(e.MIME, "text/html") || strings.EqualFold(e.MIME, "application/xhtml+xml")
	list := l.main
	switch {
	case e.Status/100 != 2 || e.isRobots():
		return nil
	case way.IsSeed():
	case !isHTML || way.IsEmbed():
		return nil
	case l.room > 0:
		l.room--
	default:
		if l.extra == nil {
			l.extra = newDraft(l.files, pagesHeader("extra-pages", "More pages"))
		}
		list = l.extra
	}
	_, err := fmt.Fprintf(list, `{"id": "%d", "url": %q, "ts": %q, "seed": %t}`+"\n", e.Offset, e.URL, e.Time.Format(logTime), way.IsSeed())
	return err
}

// A blockIndex writes sorted lines as gzip members, and the first key of each.
type blockIndex struct {
	data, keys *draft
	lines      []byte
	block      bytes.Buffer
	compressor *gzip.Writer
}

func newBlockIndex(files *fileSet) *blockIndex {
	return &blockIndex{
		data: newDraft(files, ""), keys: newDraft(files, `!meta 0 {"format": "cdxj-gzip-1.0", "filename": "index.cdx.gz"}`+"\n"),
		compressor: gzip.NewWriter(nil),
	}
}

func (b *blockIndex) add(line []byte) error {
	if len(b.lines) >= indexBlockBytes {
		if err := b.flush(); err != nil {
			return err
		}
	}
	b.lines = append(append(b.lines, line...), '\n')
	return nil
}

// flush writes a block even if it is empty, since no bytes at all are not gzip.
func (b *blockIndex) flush() error {
	b.block.Reset()
	b.compressor.Reset(&b.block)
	b.compressor.Write(b.lines) // Close reports its error.
	if err := b.compressor.Close(); err != nil {
		return err
	}
	if key, _, ok := bytes.Cut(b.lines, []byte(" {")); ok {
		sum := sha256.Sum256(b.block.Bytes())
		_, err := fmt.Fprintf(b.keys, `%s {"offset": %d, "length": %d, "digest": %q}`+"\n", key, b.data.spill.size, b.block.Len(), hashName(sum[:]))
		if err != nil {
			return err
		}
	}
	b.lines = b.lines[:0]
	_, err := b.data.Write(b.block.Bytes())
	return err
}
