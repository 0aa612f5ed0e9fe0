package warc

import (
	"bytes"
	"compress/gzip"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Package capture's tests have whole records read by gowarc and jwarc.

func gunzip(t *testing.T, members []byte) string {
	t.Helper()
	r, err := gzip.NewReader(bytes.NewReader(members))
	if err != nil {
		t.Fatal(err)
	}
	text, err := io.ReadAll(r)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestInfoDependsOnItsArgumentsAlone(t *testing.T) {
	created := time.Date(2026, 1, 2, 3, 4, 5, 6e6, time.UTC)
	info := Info("c1", "a.warc.gz", created, nil)
	if !bytes.Equal(info, Info("c1", "a.warc.gz", created.In(time.FixedZone("east", 3600)), nil)) {
		t.Error("two calls differ")
	}
	text := gunzip(t, info)
	for _, want := range []string{"WARC-Type: warcinfo", "WARC-Date: 2026-01-02T03:04:05.006Z", "WARC-Filename: a.warc.gz", "isPartOf: c1"} {
		if !strings.Contains(text, want+"\r\n") {
			t.Errorf("no %q in\n%s", want, text)
		}
	}
	id := regexp.MustCompile(`<urn:uuid:\w{8}-\w{4}-5\w{3}-[89ab]\w{3}-\w{12}>`).FindString(text)
	if id == "" || strings.Contains(gunzip(t, Info("c1", "b.warc.gz", created, nil)), id) {
		t.Errorf("the record ID %q is malformed, or not this file's own", id)
	}
}

func TestBlocksOfAnySizeComeBack(t *testing.T) {
	var out bytes.Buffer
	w := NewWriter(&out)
	for _, size := range []int{0, 1, 300, 1000, 5000, 65_535, 65_536, 200_000} {
		block := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(block[:size/2])
		var h Header
		h.Begin(TypeMetadata, NewID(), time.Now())
		out.Reset()
		w.Write(&h, block)
		if err := w.Flush(); err != nil || gunzip(t, out.Bytes()) != string(h.Bytes())+string(block)+recordEnd {
			t.Errorf("a block of %d bytes: %v", size, err)
		}
	}
}

func TestABlockThatCannotBeReadFailsTheFlush(t *testing.T) {
	w := NewWriter(io.Discard)
	w.Stream(new(Header), Digest{}, "", Body{io.NewSectionReader(nil, 0, 1), func(func([]byte)) error { return io.ErrNoProgress }})
	w.Write(new(Header), nil)
	if err := w.Flush(); !errors.Is(err, io.ErrNoProgress) {
		t.Errorf("got %v", err)
	}
}

// Downloads that are resumed, and indexes, rely on offsets that count these bytes.
func TestInfoHasTheSameBytesInEveryRelease(t *testing.T) {
	const want = "4bb49e5783f3a05fedf7ee7e3292576a0b204b02"
	if got := fmt.Sprintf("%x", sha1.Sum(Info("c1", "a.warc.gz", time.Unix(1e9, 0), nil))); got != want {
		t.Errorf("its digest is %s", got)
	}
}
