package frontier

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPartPassesOverNoSeedThatItNeedsInAnyScope(t *testing.T) {
	labels := strings.Split("www,www,a,b,co,gov,uk,ck,kobe,city,jp,github,io,compute,amazonaws,com,1,", ",")
	k := keying{secret: secret{1, 2, 3}, bucketed: true}
	h, random, passedOver := k.newHasher(), rand.New(rand.NewPCG(1, 2)), 0
	for _, kind := range []string{crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain} {
		rules := crawl.DefaultSpec().Scope
		rules.Kind = kind
		scope, err := crawl.NewScope(rules, nil)
		if err != nil {
			t.Fatal(err)
		}
		for range 20_000 {
			host := make([]string, 1+random.IntN(4))
			for i := range host {
				host[i] = labels[random.IntN(len(labels))]
			}
			seed, err := weburl.Normalize("http://" + strings.Join(host, ".") + []string{"/", ":81/", "/a/b?c"}[random.IntN(3)])
			if err != nil {
				continue
			}
			first := random.IntN(2) * wire.AllBuckets / 2
			part := &Part{First: first, End: first + wire.AllBuckets/2}
			if !h.isOfNoConcern(part, []byte(seed)) {
				continue
			}
			if passedOver++; h.isOwn(part, seed) || part.has(h.bucketOfKey(scope.SeedKey(seed))) {
				t.Fatalf("%s is passed over in the scope %s", seed, kind)
			}
		}
	}
	if passedOver < 10_000 {
		t.Errorf("only %d seeds were passed over", passedOver)
	}
}
