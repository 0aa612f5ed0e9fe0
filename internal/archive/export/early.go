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

// earlyEdition begins the name that stands for an edition in an early output's address. The state follows.
const earlyEdition = "early."

func (j job) mayBeEarly(format Format) bool {
	return j.crawl.Streams && (format == FormatWARC || format == FormatText && j.crawl.Originals == nil)
}

// openEarly returns an output that begins early or continues such a one, or else nil. Naming an edition reads all of
// the collection's tables, for which that must not wait. So its address names the state, and its bytes go by its tag.
func (j job) openEarly(format Format, version int64, giveUp <-chan time.Time) (*Output, error) {
	state, isNamed := strings.CutPrefix(j.crawl.Edition, earlyEdition)
	switch {
	case j.crawl.Collection == nil, format != FormatWARC && format != FormatText:
		return nil, nil
	case isNamed:
		j.crawl.Edition, j.crawl.Resumes, j.crawl.Streams = "", j.earlyTag(state), false
	case j.crawl.Edition != "", !j.mayBeEarly(format) && !strings.Contains(j.crawl.Resumes, "."):
		return nil, nil
	}
	out, err := j.resolve(format, version, true, giveUp)
	if err != nil {
		return nil, err
	} else if _, state, isEarly := strings.Cut(out.Tag, "."); isEarly {
		out.AsOf = earlyEdition + state
		return out, nil
	} else if out.Close(); isNamed {
		return nil, ErrEditionGone
	}
	return nil, nil
}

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
