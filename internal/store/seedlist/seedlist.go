// Package seedlist keeps long lists of seeds in the store.
//
// A list is a folder of parts. Each part is gzipped text with one seed a line, as crawl.SpellSeed spells it, and is named
// for the number of its first seed. So neither writing nor reading a list takes memory for more
// than a few parts, and all that a reader has to remember is the number of the next seed.
package seedlist

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	prefix      = store.SeedsPrefix
	partsAtOnce = 8 // that one list has on their way to the store

	// A part has from partBytes to maxPartBytes of text, and then the rest of a line.
	partBytes, maxPartBytes = 128 << 10, 2 << 20
)

// partSize grows with the text before the part. A crawl follows no link until it has read its lists, one part after another,
// and each part of a divided crawl reads them all. So 20 million seeds must not take 10,000 calls to the store.
func partSize(textBefore int) int { return min(max(textBefore/64, partBytes), maxPartBytes) }

func folder(id string) string                { return prefix + id + "/" }
func partName(id string, first int64) string { return fmt.Sprintf("%s%08d.gz", folder(id), first) }

// A Summary describes a list that is stored.
type Summary struct {
	Seeds    int64
	Distinct int64 // it has at least so many different URLs
	Domains  int64 // likewise, of registered domains
	Bytes    int64 // in the store
	First    string
	Notes    []string // on how its text was read
}

// Archived marks a text of URLs that an archive has already, so that no password in it is a secret.
type Archived struct{ io.Reader }

// A Pacer is how Write shares its cores.
type Pacer struct {
	Poller *wait.Poller
	// Waited is told of the time in which Write did no work, since it gave way to others or waited for the store.
	Waited func(time.Duration)
}

func (p *Pacer) await(something func()) {
	began := time.Now()
	if something(); p != nil {
		p.Waited(time.Since(began))
	}
}

func (p *Pacer) yield() {
	if p != nil && p.Poller.IsDue() {
		p.await(p.Poller.Yield)
	}
}

// Write stores the seeds of a text, as package seedfile finds them. If it fails, some parts may be left to Delete. The pacer may be nil.
func Write(ctx context.Context, objects store.Store, id string, text io.Reader, partTimeout time.Duration, pacer *Pacer) (Summary, error) {
	uploads, ctx := contain.WithContext(ctx)
	uploads.SetLimit(partsAtOnce)
	var (
		list          Summary
		part          []byte
		first         int64
		textBefore    int
		urls, domains distinct
	)
	packer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	endPart := func() {
		var packed bytes.Buffer
		packer.Reset(&packed)
		_, _ = packer.Write(part) // a bytes.Buffer does not fail
		_ = packer.Close()
		name := partName(id, first)
		upload := func() error {
			ctx, cancel := context.WithTimeout(ctx, partTimeout)
			defer cancel()
			return store.Write(ctx, objects, name, packed.Bytes())
		}
		pacer.await(func() { uploads.Go(upload) })
		list.Bytes += int64(packed.Len())
		part, first, textBefore = part[:0], list.Seeds, textBefore+len(part)
	}
	file := seedfile.NewReader(text)
	if _, known := text.(Archived); known {
		file.MakeRoom()
	} else {
		file.RefusePasswords()
	}
	for url, err := range file.Seeds() {
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			_ = uploads.Wait() // any error of theirs comes second
			return Summary{}, err
		}
		if list.Seeds == 0 {
			list.First = url
		}
		pacer.yield() // Millions of seeds keep a core busy for seconds.
		list.Seeds++
		urls.add(func() string { return crawl.SeedEntry(url, 0).URL })
		domains.add(func() string { return crawl.RegisteredDomain(weburl.Host(url)) })
		part = append(append(part, url...), '\n')
		if len(part) >= partSize(textBefore) {
			endPart()
		}
	}
	if len(part) > 0 {
		endPart()
	}
	list.Notes, list.Distinct, list.Domains = file.Notes(), urls.count(), domains.count()
	return list, uploads.Wait()
}

// Read returns the part that begins with a list's seed of that number. The next part begins after its seeds.
func Read(ctx context.Context, objects store.Store, id string, first int64) ([]byte, error) {
	r, err := objects.Get(ctx, partName(id, first), 0, -1)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(io.LimitReader(r, 2*maxPartBytes))
}

// Decode returns the seeds of a part, of which there is at least one, unless its checksum is wrong.
func Decode(part []byte) ([]string, error) {
	plain, err := gzip.NewReader(bytes.NewReader(part))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(plain)
	if err != nil {
		return nil, err
	}
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n"), nil
}

// Each calls see with the first n seeds of a list.
func Each(ctx context.Context, objects store.Store, id string, n int64, see func(string) error) error {
	for first := int64(0); first < n; {
		part, err := Read(ctx, objects, id, first)
		if err != nil {
			return err
		}
		seeds, err := Decode(part)
		for i := 0; err == nil && i < len(seeds) && first < n; i, first = i+1, first+1 {
			err = see(seeds[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IDs returns the lists of which the store has any part.
func IDs(ctx context.Context, objects store.Store) (ids []string, _ error) {
	for object, err := range objects.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		id, _, _ := strings.Cut(strings.TrimPrefix(object.Name, prefix), "/")
		if len(ids) == 0 || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// Delete removes a list's parts.
func Delete(ctx context.Context, objects store.Store, id string) error {
	deletes := store.NewGroup(ctx)
	for object, err := range objects.List(ctx, folder(id), "") {
		if err != nil {
			return errors.Join(err, deletes.Wait())
		}
		deletes.Go(func(ctx context.Context) error { return objects.Delete(ctx, object.Name) })
	}
	return deletes.Wait()
}
