package cookies

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Jar is the cookies of all a crawl's sites. When it is full, it forgets the site that was
// visited longest ago. The zero value is empty. It is not safe for concurrent use.
type Jar struct {
	sites map[string]*site
	bytes int
	uses  int64
}

type site struct {
	name    string
	list    List
	used    int64 // the jar's count of uses then
	changed bool  // since the last Take
}

func (s *site) size() int { return cookieBytes + len(s.name) + s.list.Size() }

func byUse(a, b *site) int { return cmp.Compare(a.used, b.used) }

// For returns the cookies of a host's site.
func (j *Jar) For(host string) List {
	if len(j.sites) == 0 {
		return nil
	}
	s := j.sites[siteOf(host)]
	if s == nil {
		return nil
	}
	j.uses++
	s.used = j.uses
	return s.list
}

// Add takes the cookies that a host has set.
func (j *Jar) Add(now time.Time, host string, set List) {
	if len(set) > 0 {
		j.put(&site{name: strings.Clone(siteOf(host)), list: j.For(host).With(now, set), changed: true})
	}
}

func (j *Jar) put(s *site) {
	if j.sites == nil {
		j.sites = map[string]*site{}
	}
	if old := j.sites[s.name]; old != nil {
		j.bytes -= old.size()
	}
	j.uses++
	s.used, j.sites[s.name], j.bytes = j.uses, s, j.bytes+s.size()
	for j.bytes > maxJarBytes {
		oldest := slices.MinFunc(slices.Collect(maps.Values(j.sites)), byUse)
		delete(j.sites, oldest.name)
		j.bytes -= oldest.size()
	}
}

// Take returns what a commit must hold: the sites that have changed since the last call, or all of them.
func (j *Jar) Take(all bool) (taken []*wire.SiteCookies) {
	for _, s := range slices.SortedFunc(maps.Values(j.sites), byUse) {
		if all || s.changed {
			taken, s.changed = append(taken, &wire.SiteCookies{Site: s.name, Cookies: s.list}), false
		}
	}
	return taken
}

// Restore applies what Take returned.
func (j *Jar) Restore(taken []*wire.SiteCookies) {
	for _, s := range taken {
		j.put(&site{name: s.Site, list: s.Cookies})
	}
}

// Size is the memory that the jar takes, in bytes.
func (j *Jar) Size() int { return j.bytes }
