package renderer

import (
	"context"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

// noteBuilt puts into the reply the lines that a page has shown and its source lacks, unless the source is another crawl's.
func (j *task) noteBuilt(ctx context.Context, name string, document record, shown built.Text, session *signin.Session) error {
	if shown.Lines == "" {
		return nil
	}
	c, err := j.archive.find(ctx, name)
	if c.Via = j.page.Via; err != nil || c.Crawl != j.archive.job.Crawl || !c.IsPage() {
		return err
	}
	source, err := document.response()
	if err != nil {
		return err
	}
	hide := func(text string) string { return strings.ToValidUTF8(session.HideInText(text), "") }
	if lines := built.Beyond(pagetext.Of(source), shown.Lines, built.MaxBytes); lines != "" {
		j.Built = &wire.BuiltText{Page: c.Offset, Title: hide(shown.Title), Lines: hide(lines), UnixMs: time.Now().UnixMilli()}
	}
	return nil
}
