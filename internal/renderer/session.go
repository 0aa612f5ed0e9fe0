package renderer

// This file reads from the archive what decides how much a signed-in crawl's page may see.

import (
	"bytes"
	"context"
	"io"
	"regexp"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/signin"
)

func (a *crawlArchive) isSignedOut(ctx context.Context, name string) bool {
	r, err := a.record(ctx, name)
	return err == nil && warc.HasField(bytes.NewReader(r.data), warc.FieldSignedOut)
}

var namesScript = regexp.MustCompile(`^[^?]*\.m?js($|\?)`).MatchString

// texts returns the page and its scripts, up to links.MaxBytes, if the session has words that they may show to be settings.
// What cannot be read is left out, which only keeps those words secret.
func (j *task) texts(ctx context.Context, session *signin.Session, scripts []string) (texts [][]byte) {
	if !session.HasPlainWords() {
		return nil
	}
	room := links.MaxBytes
	for _, url := range append([]string{j.from.URL}, scripts...) {
		if response, err := j.archive.Open(ctx, url); err == nil {
			saved, _ := io.ReadAll(io.LimitReader(response, int64(room)))
			_, _, body := fetch.ParseSaved(saved, room)
			if texts, room = append(texts, body), room-max(len(saved), len(body)); room <= 0 {
				break
			}
		}
	}
	return texts
}
