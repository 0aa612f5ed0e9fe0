package export

// An import's WARC begins with its own records, so it need not wait until all its originals have been looked up. Nor need its text.
// Its tag then names the state of the collection, in place of what is found there. A note in the store says what that
// was, so that any coordinator can go on with such a download after the collection has changed.

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
)

const (
	// resolvePatience is enough for about 10,000 revisits.
	resolvePatience = time.Second
	stateDigits     = 16
)

func (j job) earlyTag(state string) string {
	return fmt.Sprintf("%d-%08x.%s", j.view.Version, j.release, state)
}

func (j job) noteName(state string) string {
	return fmt.Sprintf("%soriginals-%d-%s", archive.Folder(j.crawl.ID), j.view.Version, state)
}

// continues reports whether an early tag stands for the job's bytes.
func (j job) continues(tag string) (bool, error) {
	_, state, _ := strings.Cut(tag, ".")
	if j.resolved == nil || len(state) != stateDigits || strings.Trim(state, "0123456789abcdef") != "" || tag != j.earlyTag(state) {
		return false, nil
	} else if state == j.state {
		return true, nil
	}
	note, err := store.Read(j.ctx, j.store, j.noteName(state))
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return string(note) == fmt.Sprint(j.resolved.digest), err
}
