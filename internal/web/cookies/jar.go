package cookies

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// The limits of a jar. Sites can fill one that takes every cookie, but only a user's seeds can fill one that takes theirs.
const (
	SmallJar = 128 << 10
	LargeJar = 2 << 20
)

// A Visitor has cookies of its own at each site. The numbers are stored.
type Visitor int64

// The visitors beside those who come from a seed.
const (
	Everyone Visitor = 0  // in a crawl that shares all its cookies
	Robot    Visitor = -1 // asks for robots.txt
	Member   Visitor = -2 // has the credentials of the crawl's session, as sites have renewed them
	Inner    Visitor = -3 // has been to all pages but the seeds
)

// FromSeed returns the visitor who came from the seed with that number.
func FromSeed(number uint32) Visitor { return Visitor(number) + 1 }

// A Jar is the cookies of all a crawl's sites. The zero value is empty. It is not safe for concurrent use.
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
	s := j.sites[key{visitor, siteOf(host)}]
	if s == nil {
		return nil
	}
	j.uses++
	s.used = j.uses
	return s.list
}

// Add takes the cookies that a host has set. Trim must follow.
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
	j.bytes += s.size()
	s.used, j.sites[s.key] = j.uses, s
}

// Trim forgets the sites that were visited longest ago, if the jar is larger than limit. It returns those that had a seed's cookies.
func (j *Jar) Trim(limit int) (seedsSites []string) {
	if j.bytes <= limit {
		return nil
	}
	for _, s := range slices.SortedFunc(maps.Values(j.sites), byUse) {
		if j.bytes <= limit-limit/8 { // The next few sites then need no sorting.
			break
		}
		delete(j.sites, s.key)
		if j.bytes -= s.size(); s.visitor > Everyone {
			seedsSites = append(seedsSites, s.name)
		}
	}
	return seedsSites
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
	j.Trim(LargeJar)
}

// Size is the memory that the jar takes, in bytes.
func (j *Jar) Size() int { return j.bytes }
