package e2e

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAnOperatorsAdvertisingServerIsSampledLikeTheKnownOnes(t *testing.T) {
	t.Parallel()
	const pages = 8
	binary, web := program(t), newInternet(t)
	web.site("eu.banners.test", routes{"*": respond(200, "a banner")})
	seed := web.site("paper.test", routes{"/robots.txt": respond(404, ""), "*": func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<!DOCTYPE html><img src="//eu.banners.test/for%s">`, r.URL.Path)
		for page := 1; page < pages; page++ {
			fmt.Fprintf(w, `<a href="/%d">more</a>`, page)
		}
	}})
	banners := func() int {
		return len(web.requests("eu.banners.test", "")) - len(web.requests("eu.banners.test", "/robots.txt"))
	}
	u := deploy(t, binary, t.TempDir(), web, "--workers", "1", "--ad-server", "banners.test").operator(t).tenant("City Library", "")
	u.submit(seed, hasty).until("finished")
	same(t, "the banners of a sample", banners(), 3)
	u.submit(seed, hasty, `"ads": "all"`).until("finished")
	same(t, "the banners of both crawls", banners(), 3+pages)
}
