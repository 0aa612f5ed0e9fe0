package e2e

import "testing"

// judgeHeads wants each HEAD to be for a URL that the same crawl has fetched, and HEADs to be rare. The internet does not
// see its routes' statuses, but a GET that fails is repeated. So a host may get two HEADs for each repeat, and two before the first.
func (web *internet) judgeHeads(t *testing.T) {
	type visitor struct{ agent, host string }
	type fetch struct {
		visitor
		path string
	}
	web.mu.Lock()
	defer web.mu.Unlock()
	fetched, repeats, heads := map[fetch]bool{}, map[visitor]int{}, map[visitor]int{}
	for _, h := range web.hits {
		switch f := (fetch{visitor{h.agent, h.host}, h.path}); {
		case h.head && !fetched[f]:
			t.Errorf("%s got a HEAD for %s, which it had not served", h.host, h.path)
		case h.head:
			heads[f.visitor]++
		case fetched[f]:
			repeats[f.visitor]++
		default:
			fetched[f] = true
		}
	}
	for v, n := range heads {
		if n > 2*(repeats[v]+1) {
			t.Errorf("%s got %d HEADs, and only %d GETs were repeated", v.host, n, repeats[v])
		}
	}
}
