package cookies

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Visitor has cookies of its own at each site. The numbers are stored.
type Visitor int64

// The visitors beside those who come from a seed.
const (
	Everyone Visitor = 0  // its cookies also go to those from a seed who have none
	Robot    Visitor = -1 // asks for robots.txt
)

// FromSeed returns the visitor who came from the seed with that number.
func FromSeed(number uint32) Visitor { return Visitor(number) + 1 }

// A Jar is the cookies of all a crawl's sites. When it is full, it forgets the site that was
// visited longest ago. The zero value is empty. It is not safe for concurrent use.
type Jar struct {
	sites map[key]*site
	bytes int
	uses  int64
}

type key struct {
	visitor Visitor
	name    string
}

type site struct {
	key
	list    List
	used    int64 // the jar's count of uses then
	changed bool  // since the last Take
}

func (s *site) size() int { return cookieBytes + len(s.name) + s.list.Size() }

func byUse(a, b *site) int { return cmp.Compare(a.used, b.used) }

// For returns a visitor's cookies of a host's site.
func (j *Jar) For(visitor Visitor, host string) List {
	if len(j.sites) == 0 {
		return nil
	}
	name := siteOf(host)
	s := j.sites[key{visitor, name}]
	if s == nil && visitor != Robot {
		s = j.sites[key{Everyone, name}]
	}
	if s == nil {
		return nil
	}
	j.uses++
	s.used = j.uses
	return s.list
}

// Add takes the cookies that a host has set.
func (j *Jar) Add(now time.Time, visitor Visitor, host string, set List) {
	if len(set) > 0 {
		j.put(&site{key: key{visitor, strings.Clone(siteOf(host))}, list: j.For(visitor, host).With(now, set), changed: true})
	}
}

func (j *Jar) put(s *site) {
	if j.sites == nil {
		j.sites = map[key]*site{}
	}
	if old := j.sites[s.key]; old != nil {
		j.bytes -= old.size()
	}
	j.uses++
	s.used, j.sites[s.key], j.bytes = j.uses, s, j.bytes+s.size()
	for j.bytes > maxJarBytes {
		oldest := slices.MinFunc(slices.Collect(maps.Values(j.sites)), byUse)
		delete(j.sites, oldest.key)
		if shared := (key{Everyone, s.name}); oldest.visitor > Everyone && oldest.name == s.name && j.sites[shared] == nil {
			oldest.key, oldest.changed = shared, true // The site has too many seeds for each to keep its own.
			j.sites[shared], oldest.used = oldest, j.uses
			continue
		}
		j.bytes -= oldest.size()
	}
}

// Take returns what a commit must hold: the sites that have changed since the last call, or all of them.
func (j *Jar) Take(all bool) (taken []*wire.SiteCookies) {
	for _, s := range slices.SortedFunc(maps.Values(j.sites), byUse) {
		if all || s.changed {
			taken, s.changed = append(taken, &wire.SiteCookies{Site: s.name, Visitor: int64(s.visitor), Cookies: s.list}), false
		}
	}
	return taken
}

// Restore applies what Take returned.
func (j *Jar) Restore(taken []*wire.SiteCookies) {
	for _, s := range taken {
		j.put(&site{key: key{Visitor(s.Visitor), s.Site}, list: s.Cookies})
	}
}

// Size is the memory that the jar takes, in bytes.
func (j *Jar) Size() int { return j.bytes }
