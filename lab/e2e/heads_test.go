package e2e

import "testing"

// judgeHeads wants each HEAD to be for a URL that the same crawl has fetched, and HEADs to be rare. The internet does not
// see its routes' statuses, but a GET that fails is repeated. So a host may get two HEADs for each repeat, and two before the first.
// The check for teasers asks for no compression. It may send three for each of ten inner pages that have set a cookie, and ten to make sure.
func (web *internet) judgeHeads(t *testing.T) {
	type visitor struct{ agent, host string }
	type fetch struct {
		visitor
		path string
	}
	web.mu.Lock()
	defer web.mu.Unlock()
	fetched, repeats, heads := map[fetch]bool{}, map[visitor]int{}, map[visitor]int{}
	withCookie, measures := map[visitor]int{}, map[visitor]int{}
	for _, h := range web.hits {
		switch f := (fetch{visitor{h.agent, h.host}, h.path}); {
		case h.head && !fetched[f]:
			t.Errorf("%s got a HEAD for %s, which it had not served", h.host, h.path)
		case h.head && h.plain:
			measures[f.visitor]++
		case h.head:
			heads[f.visitor]++
		case fetched[f]:
			repeats[f.visitor]++
		default:
			if fetched[f] = true; h.setsCookie {
				withCookie[f.visitor]++
			}
		}
	}
	for v, n := range measures {
		if inner := withCookie[v] - 1; inner <= 0 || n > 3*min(inner, 10)+10 {
			t.Errorf("%s got %d HEADs that measure, and only %d pages set a cookie", v.host, n, withCookie[v])
		}
	}
	for v, n := range heads {
		if n > 2*(repeats[v]+1) {
			t.Errorf("%s got %d HEADs, and only %d GETs were repeated", v.host, n, repeats[v])
		}
	}
}
