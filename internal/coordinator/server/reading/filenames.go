package reading

import (
	"cmp"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// stemOf returns a download's name, without its extension. That is the crawl's id for a program. A person, who
// downloads by a link, gets its name and its day before that, such as harbour-gazette-2027-01-31-ID.
func (s *Service) stemOf(r *http.Request, caller httpapi.Caller, id string) string {
	if !caller.ByLink || caller.ReadsOnly || r.Header.Get("Range") != "" { // A viewer asks for hundreds of ranges, and names none.
		return id
	}
	c, err := s.cfg.Owned.Crawl(r.Context(), caller, id)
	names := rules.Shown{Tenant: caller.Tenant, Subjects: []rules.Subject{{Topic: rules.TopicNames}}}
	if err != nil || ledger.Ask(s.cfg.Ledger, (*rules.Backup).LastUnconfirmed, names).Revision != 0 { // A name is not worth waiting for the store.
		return id
	}
	seed := cmp.Or(cmp.Or(c.Spec.Retry.Seeds...), cmp.Or(c.Spec.Seeds...))
	name := cmp.Or(c.Spec.Name, strings.TrimPrefix(strings.TrimPrefix(seed, "https://"), "http://"))
	return strings.Join(append(wordsForFile(name), httpapi.TimeOf(c.Record.Created).Format(time.DateOnly), id), "-")
}

// wordsForFile keeps what any file system and any shell take for plain text.
func wordsForFile(name string) []string {
	const maxBytes = 100 // A character that is cut in two is no letter.
	return strings.FieldsFunc(strings.ToLower(name[:min(len(name), maxBytes)]), func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit)
	})
}
