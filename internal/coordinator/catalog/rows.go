package catalog

// The index has these rows for a crawl. All follow from its entry, so they can be removed even if its record is lost.
//
//	i/ID                 its wire.CatalogEntry
//	d/PARENT/ID          its place in a chain
//	n/NEEDED/ID          a wire.Need of it
//	c/GROUP/INVERTED-ID  its name in lower case, tagged with its state and warnings
//	f/GROUP/SEALED/NAME  one of its files, numbered with the crawl's start
//	u/GROUP/ID           in place of those, if its files could not be listed
//	k/COLLECTION/ID      if it is a pruned run whose mark has retired: see marks.go
//	v/ID                 if its segment is not known: see vanished.go
//
// Beside those, r/ID may have an amendment of its record: see amendments.go.
//
// A group is a digest of a tenant, or of none, and of what else a list selects by. Another filter is one more group.

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	entriesPrefix = "i/"
	secretTag     = "secret"
	// AnyWarning stands for every code in a Filter.
	AnyWarning crawl.WarningCode = "any"
	// maxUnix has the most digits that a key has room for.
	maxUnix = 9_999_999_999
)

func group(kind, tenant string, by ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%q", tenant, by))
	return kind + base64.RawURLEncoding.EncodeToString(digest[:12]) + "/"
}

func needersPrefix(needed string) string          { return "n/" + needed + "/" }
func childrenPrefix(parent string) string         { return "d/" + parent + "/" }
func crawlsPrefix(tenant, schedule string) string { return group("c/", tenant, schedule) }
func membersPrefix(collection string) string      { return group("c/", "", "collection", collection) }
func unlistedPrefix(tenant string) string         { return group("u/", tenant) }

// filesPrefix takes a crawl's name, or none for all.
func filesPrefix(tenant string, name ...string) string { return group("f/", tenant, name...) }

// fileKey sorts files by when they were sealed, and then by name.
func fileKey(sealedUnix int64, name string) string {
	return fmt.Sprintf("%010d/%s", min(max(sealedUnix, 0), maxUnix), name)
}

// invert reverses the order of ids. It is its own inverse.
func invert(id string) string {
	return strings.Map(func(r rune) rune { return rune(idAlphabet[len(idAlphabet)-1-strings.IndexRune(idAlphabet, r)]) }, id)
}

func warningTag(code crawl.WarningCode) string { return "!" + string(code) }

// Warnings returns those that a crawl has committed, and those that follow from its state.
func Warnings(c ledger.Crawl) []*wire.Warning {
	warnings := c.Head.Position.GetWarnings()
	if crawl.State(c.Record.State).Ended() {
		warnings = c.Head.Position.LastWarnings()
	}
	explained := slices.ContainsFunc(warnings, func(w *wire.Warning) bool {
		return w.Code == string(crawl.WarnSeedFailed) || w.Code == string(crawl.WarnSeedBlocked)
	})
	// No single response is at fault if the seeds redirect in a circle, or max_pages ends the crawl at a redirect.
	if crawl.State(c.Record.State) == crawl.Finished && c.Head.Position.GetNoSeedSaved() && !explained && !c.Spec.IsRetry() {
		return append(slices.Clip(warnings), &wire.Warning{Code: string(crawl.WarnSeedFailed), Count: c.SeedCount(), Example: c.Spec.Seeds[0]})
	}
	return warnings
}

const importTag = "import"

func tagsOf(c ledger.Crawl) []string {
	tags := []string{c.Record.State}
	if c.Spec.IsImport() {
		tags = append(tags, importTag)
	}
	for _, w := range Warnings(c) {
		tags = append(tags, warningTag(AnyWarning), warningTag(crawl.WarningCode(w.Code)))
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

func rowsOf(id string, e *wire.CatalogEntry) ([]*tree.Row, error) {
	if e == nil {
		return nil, nil
	}
	value, err := proto.Marshal(e)
	rows := []*tree.Row{{Key: entriesPrefix + id, Value: value}}
	if e.Secret {
		rows[0].Tags = []string{secretTag}
	}
	if e.Segment == unknownSegment {
		rows = append(rows, &tree.Row{Key: vanishedPrefix + id})
	}
	if e.Kept != nil {
		rows = append(rows, &tree.Row{Key: marksPrefix + e.Kept.Collection + "/" + id})
	}
	if e.Parent != "" {
		rows = append(rows, &tree.Row{Key: childrenPrefix(e.Parent) + id})
	}
	name, inverted := []byte(strings.ToLower(e.Name)), invert(id)
	if e.Collection != "" { // which may keep some captures of a hidden crawl. That has no tags
		rows = append(rows, &tree.Row{Key: membersPrefix(e.Collection) + inverted, Value: name, Tags: e.Tags})
	}
	for _, need := range e.Needs {
		value, _ := proto.Marshal(&wire.Need{Embeds: need.Embeds, Originals: need.Originals, Mends: need.Mends, Exact: need.Exact}) // They are only numbers.
		rows = append(rows, &tree.Row{Key: needersPrefix(need.Crawl) + id, Value: value})
	}
	schedules := slices.Compact([]string{"", e.Schedule})
	if e.Hidden {
		schedules = nil
	}
	tenants := slices.Compact([]string{"", e.Tenant})
	if e.Discarded {
		tenants = tenants[:1]
	}
	for _, tenant := range tenants {
		for _, schedule := range schedules {
			rows = append(rows, &tree.Row{Key: crawlsPrefix(tenant, schedule) + inverted, Value: name, Tags: e.Tags})
		}
		if e.Unlisted {
			rows = append(rows, &tree.Row{Key: unlistedPrefix(tenant) + id})
		}
		for _, prefix := range []string{filesPrefix(tenant), filesPrefix(tenant, e.Name)} {
			for _, file := range e.Files {
				rows = append(rows, &tree.Row{Key: prefix + fileKey(file.SealedUnix, file.Name), Low: e.StartedUnix})
			}
		}
	}
	return rows, err
}

// lastPart returns what follows the last slash of a key.
func lastPart(key string) string { return key[strings.LastIndexByte(key, '/')+1:] }
