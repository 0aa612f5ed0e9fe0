package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAReplayedPageGetsAnotherSizeOfItsPictureButNoOtherPicture(t *testing.T) {
	t.Parallel()
	binary, viewer, web := program(t), serveViewer(t), newInternet(t)
	seed := web.site("shop.test", routes{
		"/": html(`<body><img id=listed src="/shoe-300x200.svg" srcset="/shoe-768x512.svg 1x"><img id=small src="/sale-300x250.svg"><img id=wide src="/sale-728x90.svg">
<script>onload = async () => {
	const hero = Object.assign(new Image(), {src: "/hero.svg?w=" + innerWidth});
	await hero.decode().catch(() => {});
	document.body.append("widths: " + [hero, listed, small, wide].map((picture) => picture.naturalWidth));
}</script>`),
		"*": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "image/svg+xml")
			fmt.Fprint(w, `<svg xmlns="http://www.w3.org/2000/svg" width="7" height="7"/>`)
		},
	})
	u := deploy(t, binary, t.TempDir(), web, "--replay-url", viewer, "--workers", "1", "--browser", "auto").operator(t)
	u.call(201, "POST", "/v1/collections", `{"name": "shop"}`)
	u.submit(seed, hasty, `"collection": "shop", "render": "all", "scope": {"exclude": ["728x90", "768x512"]}`).until("finished")
	same(t, "requests for what is excluded", len(web.requests("shop.test", "/sale-728x90.svg"))+len(web.requests("shop.test", "/shoe-768x512.svg")), 0)

	reader := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	noError(t, chromedp.Do(reader.ctx, chromedp.EmulateViewport(1920, 1080)))
	reader.open(u.call(200, "POST", "/v1/collections/shop/replay-link", "").text("url") + "/" + seed)
	reader.sees("widths: 7,7,7,0")
}
