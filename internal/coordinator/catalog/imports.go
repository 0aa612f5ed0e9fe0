package catalog

// An import seals only the records that it could index. So WASAPI also lists, as they came, the files of which that is not all.

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

var archiveExtension = regexp.MustCompile(`\.(w?arc(\.gz|\.zst)?|wacz|zip)$`)

// ImportedName is how WASAPI calls one of an import's files. Like all its names, it begins with the crawl's id.
func ImportedName(id string, file *wire.ImportFile) string {
	return fmt.Sprintf("%s-imported-%06d%s", id, file.Number, archiveExtension.FindString(strings.ToLower(file.Name)))
}

// ImportedNumber returns that of the file which a name may be of.
func ImportedNumber(id, name string) (number int64, ok bool) {
	digits, ok := strings.CutPrefix(name, id+"-imported-")
	_, err := fmt.Sscanf(digits, "%d", &number)
	return number, ok && err == nil && number >= 0
}

// IsRedundant reports whether a file is an imported one, in a list that also has its crawl's sealed files, and so its captures.
func (f File) IsRedundant(pattern string) bool {
	_, isImported := ImportedNumber(f.Crawl, f.Name)
	sealed := f.Crawl + "-000000000000000-aaaaaaaa.warc.gz"
	matches, _ := path.Match(pattern, sealed) // A bad pattern has been refused.
	return isImported && (matches || strings.Contains(sealed, pattern))
}

type importListKey string

// unindexedFiles gives all files the time of the import's end. Until then each has its worker's, which may be long before it is first listed.
func (c Catalog) unindexedFiles(ctx context.Context, found ledger.Crawl) (listed []*wire.CatalogFile, _ error) {
	state := found.Head.GetPosition().GetImport()
	files, err := c.flawedFiles(ctx, state.GetList())
	// A page can have an open file as it once was.
	files = slices.DeleteFunc(slices.Clone(files), func(f *wire.ImportFile) bool {
		return slices.ContainsFunc(state.Open, func(open *wire.ImportFile) bool { return open.Number == f.Number })
	})
	var ended int64
	if crawl.State(found.Record.GetState()).Ended() {
		files, ended = slices.Concat(files, state.GetOpen()), found.Record.Finished/int64(time.Second)
	}
	for _, file := range files {
		if at := cmp.Or(ended, file.DoneUnix); at != 0 {
			listed = append(listed, &wire.CatalogFile{Name: ImportedName(found.ID, file), Size: file.Size, SealedUnix: at})
		}
	}
	return listed, err
}

// flawedFiles returns those that are stored, and have a problem, ARC records or no capture, from the root of a list or one of its pages.
func (c Catalog) flawedFiles(ctx context.Context, ref *wire.Ref) ([]*wire.ImportFile, error) {
	if ref == nil {
		return nil, nil
	} else if files, known := c.Cache.nodes.Get(importListKey(ref.Object)).([]*wire.ImportFile); known {
		return files, nil
	}
	list, err := imported.ReadPart(ctx, c.Store, ref)
	if err != nil {
		return nil, err
	}
	files := slices.DeleteFunc(list.Files, func(f *wire.ImportFile) bool {
		return f.Pieces == nil || f.Problem == "" && !f.Converted && (f.Captures > 0 || len(f.Passed) > 0)
	})
	for _, page := range list.Pages {
		more, err := c.flawedFiles(ctx, page)
		if files = append(files, more...); err != nil {
			return nil, err
		}
	}
	c.Cache.nodes.Put(importListKey(ref.Object), files, int64(len(files))*4*bytesPerFile)
	return files, nil
}

// An importsPass is how far one term has got with the imports that an earlier release has retired.
type importsPass struct {
	after string
	done  bool
}

// ListImported adds the unindexed files of the next few of those to their entries, and reports whether there are more.
func (e *Editor) ListImported(ctx context.Context) (more bool, _ error) {
	if e.imports.done {
		return false, nil
	}
	x, r, isImport := e.indexOf(ledger.View(e.Ledger, (*rules.Catalog).Root)), tree.Prefixed(crawlsPrefix("", "")), tree.Tagged(importTag)
	r.From = max(r.From, e.imports.after+"\x00")
	var ids []string
	var last string
	for row, err := range x.Scan(ctx, r, isImport) {
		if err != nil {
			return false, err
		} else if !isImport.Wants(row) {
			continue
		} else if ids, last = append(ids, invert(lastPart(row.Key))), row.Key; len(ids) == deletedAtOnce {
			break
		}
	}
	entries, err := x.entries(ctx, ids...)
	if ids = slices.DeleteFunc(ids, func(id string) bool { return entries[id].GetHasImported() }); err == nil && len(ids) > 0 {
		err = e.edit(ctx, func(c *change) error { return c.listImported(ctx, ids) })
	}
	if err == nil {
		e.imports = importsPass{last, last == ""}
	}
	return err == nil && last != "", err
}

func (c *change) listImported(ctx context.Context, ids []string) error {
	if err := c.load(ctx, ids...); err != nil {
		return err
	}
	records, err := c.index().records(ctx, c.after)
	for id, data := range records {
		if found, damage := decode(id, data); err == nil && damage == nil && !c.after[id].Hidden {
			c.after[id].HasImported, err = true, c.file(ctx, c.after[id], found)
		}
	}
	return err
}
