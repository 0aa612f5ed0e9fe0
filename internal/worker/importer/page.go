package importer

// This file reads one page of a WASAPI list, within its tenant's share of the worker.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

const maxPageBytes, maxPageFiles, maxListedURLBytes = 16 << 20, 20_000, 2 * crawl.MaxURLBytes

// A list is large if it has a longer page than this, or more entries.
const usualPageBytes, usualEntries = 1 << 20, 150_000

var errLarge = errors.New("the page is large")

// grow waits until no other large list of the tenant is being read here, and keeps it so until shrink.
func (s *source) grow(ctx context.Context) (err error) {
	if !s.isLarge {
		err = s.large.Acquire(ctx, 1)
		s.isLarge = err == nil
	}
	return err
}

func (s *source) shrink() {
	if s.isLarge {
		s.large.Release(1)
	}
	s.isLarge = false
}

// A page has only the fields that we need, since servers differ in the types of the others.
type page struct {
	Next  string
	Count json.RawMessage
	Files undecoded
}

// An undecoded value stays within the text of its page.
type undecoded []byte

func (u *undecoded) UnmarshalJSON(text []byte) error { *u = text; return nil }

// page asks again for one that turns out to be large, so that no server waits for its turn.
func (s *source) page(ctx context.Context, url string) (p page, _ error) {
	read := func(body io.Reader) error {
		limit := usualPageBytes
		if s.isLarge {
			limit = maxPageBytes
		}
		text, err := io.ReadAll(io.LimitReader(body, int64(limit)))
		s.seat.Take()
		defer s.seat.Leave()
		switch {
		case err != nil:
			return err
		case len(text) == maxPageBytes || bytes.Count(text, []byte(",")) > 16*maxPageFiles:
			return blameSource("a page is too long; ask for a smaller page_size")
		case len(text) == limit:
			return errLarge
		case json.Unmarshal(text, &p) != nil || !bytes.HasPrefix(p.Files, []byte("[")):
			return blameSource("the answer is not WASAPI's")
		}
		return nil
	}
	err := s.get(ctx, url, read)
	if err == errLarge {
		if err = s.grow(ctx); err == nil {
			err = s.get(ctx, url, read)
		}
	}
	if failure, ok := errors.AsType[sourceError](err); ok {
		err = blameSource("the list cannot be read: %w", failure.error)
	}
	return p, err
}

// entries yields each file of the page at url, and whether it is one for this import. Those that are derived from others, as an index is, are for none.
func (s *source) entries(url string, p page) iter.Seq2[*wire.ImportFile, bool] {
	return func(yield func(*wire.ImportFile, bool) bool) {
		files := json.NewDecoder(bytes.NewReader(p.Files))
		for _, err := files.Token(); err == nil && files.More(); {
			s.seat.Take()
			file, derived := decodeFile(files, url)
			s.seat.Leave()
			if !yield(file, !derived && s.settings.Takes(file.Name)) {
				return
			}
		}
	}
}

func decodeFile(files *json.Decoder, url string) (_ *wire.ImportFile, derived bool) {
	var listed struct {
		Filename, Filetype  string
		Size                int64
		Checksums, Checksum json.RawMessage
		Locations           []string
		Redundant           bool
	}
	_ = files.Decode(&listed) // The text is valid. A field of another type counts as missing.
	file := &wire.ImportFile{Name: wire.ErrorText(errors.New(listed.Filename)), Size: min(max(listed.Size, 0), imported.MaxFileBytes+1), Redundant: listed.Redundant}
	file.Checksums = checksumsOf(string(listed.Checksums) + string(listed.Checksum))
	for _, location := range listed.Locations[:min(len(listed.Locations), 8*maxLocations)] {
		if len(location) > maxListedURLBytes || len(file.Locations) == maxLocations {
			continue
		} else if location, err := weburl.Resolve(url, location); err == nil && len(location) <= maxListedURLBytes {
			file.Locations = append(file.Locations, location)
		}
	}
	return file, slices.Contains([]string{"cdx", "cdxj", "wat", "wet", "wane", "lga"}, strings.ToLower(listed.Filetype))
}
