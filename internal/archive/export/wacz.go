package export

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
)

func warcMember(j job, part int) member {
	p := j.parts[part]
	return member{name: "archive/" + warcName(p.Crawl), content: []piece{warcPiece(part, p.view.Version)}, size: p.view.Version}
}

func measureWARCs(j job) (members []member, err error) {
	if !j.apart {
		whole, err := measureMember(j, "archive/"+warcName(j.crawl), nil, ownRecords, originalRecords)
		return []member{whole}, err
	}
	for i := 0; err == nil && i < len(j.parts); i++ {
		m := warcMember(j, i)
		m.sha256, m.crc32, err = j.parts[i].view.Digests(j.ctx, j.compute)
		members = append(members, m)
	}
	return members, err
}

// isLarge takes the size of a WACZ's first member. The answer changes the bytes, so it must follow from the version.
func (j job) isLarge(first int64) bool { return max(first, j.size()) > j.sizes.largeBytes }

// sizeWithOriginals is that of ownRecords and originalRecords together, and reads neither.
func (j job) sizeWithOriginals() (int64, error) {
	size := j.size()
	if j.selected != nil {
		return size + j.selected.plan.bytes, nil
	}
	for row, err := range index.Each(j.rows(index.ByURL)) {
		if err != nil {
			return 0, err
		}
		if e := index.Decode(row.Value); e.IsRevisit() {
			size += bytesOfOriginal(&e)
		}
	}
	return size, nil
}

// openWACZ returns the first pieces of a large WACZ, which need no layout. It takes the size of the first member.
func openWACZ(j job, size int64) ([]piece, error) {
	modified, err := j.modified()
	warc, fromStart := warcMember(j, 0), []mark{{}}
	if !j.apart {
		warc = member{name: "archive/" + warcName(j.crawl), size: size, content: []piece{
			{size: j.size(), from: text(ownRecords).from(fromStart)}, {size: size - j.size(), from: text(originalRecords).from(fromStart)},
		}}
	}
	headers, _ := layOutZip([]member{warc}, modified, true)
	return append([]piece{bytesPiece(headers[0])}, warc.content...), err
}

// modified is the time of the last capture.
func (j job) modified() (time.Time, error) {
	if j.selected != nil {
		return j.selected.plan.modified, nil
	}
	for row, err := range index.Each(j.view.RowsBefore(j.ctx, index.NumberKey(index.ByOffset, j.view.Version+1))) {
		return index.Decode(row.Value).Time, err
	}
	return j.crawl.Created.UTC(), nil
}

func layOutWACZ(j job) (pieces []piece, err error) {
	var members []member
	for _, measureMore := range []func(job) ([]member, error){measureWARCs, measureIndex, measurePages} {
		more, err := measureMore(j)
		if err != nil {
			return nil, err
		}
		members = append(members, more...)
	}
	modified, err := j.modified()
	if err != nil {
		return nil, err
	}
	manifest, err := describePackage(j, modified, members)
	digest := fmt.Appendf(nil, `{"path": %q, "hash": %q}`+"\n", manifest.name, hashName(manifest.sha256))
	members = append(members, manifest, bytesMember("datapackage-digest.json", digest))

	headers, directory := layOutZip(members, modified, j.isLarge(members[0].size))
	for i, m := range members {
		pieces = append(append(pieces, bytesPiece(headers[i])), m.content...)
	}
	return append(pieces, bytesPiece(directory)), err
}

// describePackage uses nothing that can change, such as the crawl's name or the time of asking.
func describePackage(j job, modified time.Time, members []member) (member, error) {
	type resource struct {
		Name  string `json:"name"`
		Path  string `json:"path"`
		Hash  string `json:"hash"`
		Bytes int64  `json:"bytes"`
	}
	var resources []resource
	for _, m := range members {
		resources = append(resources, resource{strings.ToLower(path.Base(m.name)), m.name, hashName(m.sha256), m.size})
	}
	c := j.crawl
	title, description := slices.Concat(c.Earlier, []Crawl{c})[0].seedName(0), "Crawl "+c.ID
	if j.selected != nil {
		title, description = j.selected.Record.Name, "Collection "+j.selected.Record.Name
	}
	data, err := json.MarshalIndent(map[string]any{
		"profile": "data-package", "wacz_version": "1.1.1", "software": "fairshare",
		"title": title, "description": description,
		"created": c.Created.UTC().Format(time.RFC3339), "modified": modified.Format(time.RFC3339),
		"resources": resources,
	}, "", "  ")
	return bytesMember("datapackage.json", append(data, '\n')), err
}

func hashName(sha256 []byte) string { return "sha256:" + hex.EncodeToString(sha256) }

func bytesMember(name string, data []byte) member {
	sum := sha256.Sum256(data)
	return member{name: name, content: []piece{bytesPiece(data)}, size: int64(len(data)), crc32: crc32.ChecksumIEEE(data), sha256: sum[:]}
}
