package renderer_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// pagedList serves a list of so many pages, with one paper on each. Its host names the kind of its pager.
func pagedList(pages int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		kind := strings.TrimSuffix(r.Host, ".test")
		w.Header().Set("Content-Type", "text/html")
		if kind == "framed" && r.URL.Path == "/" {
			io.WriteString(w, `<!DOCTYPE html><iframe src=/list></iframe>`)
			return
		} else if r.URL.Path != "/" && r.URL.Path != "/list" {
			return
		}
		at, _ := strconv.Atoi(r.FormValue("state"))
		if to := strings.TrimPrefix(r.FormValue("to"), "Page$"); to == "Next" {
			at = min(at+1, pages-1)
		} else if to != "" {
			at, _ = strconv.Atoi(to)
		}
		if kind == "redirects" && r.Method == http.MethodPost {
			http.Redirect(w, r, "/list?"+url.Values{"state": {fmt.Sprint(at)}}.Encode(), http.StatusSeeOther)
			return
		}
		fmt.Fprintf(w, `<!DOCTYPE html><form method=post id=f><input type=hidden name=state value=%d><input name=q><p><a href=/paper/%[1]d>Paper %[1]d</a></p>`, at)
		if kind == "button" {
			io.WriteString(w, `<input type=submit name=to value=Next></form>`)
			return
		}
		io.WriteString(w, `<input type=hidden name=to><script>function back(to) { f.to.value = to; f.submit() }</script>
			<p><a href="javascript:back('erase')">Delete</a></p><div class=x><p><a href="javascript:back('other')">Qux</a></p></div><table><tr><td>`)
		if kind == "next" || kind == "redirects" {
			io.WriteString(w, `<a href="javascript:back('Page$Next')">Next</a>`)
			return
		}
		for first, n := at/3*3, max(0, at/3*3-1); n <= min(first+3, pages-1); n++ { // three numbers, and dots on either side
			if label := fmt.Sprint(n + 1); n != at {
				if n < first || n == first+3 {
					label = "..."
				}
				fmt.Fprintf(w, `<a href="javascript:back('Page$%d')">%s</a> `, n, label)
			}
		}
	}
}

func TestAPagersFormIsSentOnlyOnceTheAdviceIsFollowed(t *testing.T) {
	const pages = 8
	web := newScriptedWeb(t, pagedList(pages))
	for _, kind := range []string{"numbers", "next", "button", "redirects", "framed"} {
		t.Run(kind, func(t *testing.T) {
			request := localtest.Hasty("http://" + kind + ".test/")
			done := web.Finished(t, request)
			if sent := web.take("POST"); len(sent) > 0 || !strings.Contains(adviceOf(done, crawl.WarnNotCaptured), "posts set to all") {
				t.Errorf("by default it sent %q, and warned of %+v", sent, done.Warnings)
			}
			request.Posts = new(crawl.PostsAll)
			done = web.Finished(t, request)
			all := web.take("")
			with := func(text string) int {
				return len(slices.DeleteFunc(slices.Clone(all), func(line string) bool { return !strings.Contains(line, text) }))
			}
			if t.Log(with("POST"), done.Warnings); with("/paper/") != pages || with("POST") > 2*pages || with("erase")+with("other") > 0 || strings.Contains(fmt.Sprint(done.Warnings), "posts set to all") {
				t.Errorf("it sent %q, and warned of %+v", all, done.Warnings)
			}
		})
	}
}

func TestAListThatOnlyAScriptPagesThroughIsFollowedToItsEnd(t *testing.T) {
	const batches = 40
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprintf(w, `<!DOCTYPE html><div id=list></div><p id=end>x</p><script>let at = 0, busy;
				new IntersectionObserver(async ([e]) => { if (!e.isIntersecting || busy || at == %d) return; busy = true; await fetch('/api?at=' + at);
					list.insertAdjacentHTML('beforeend', '<a style="display:block;height:900px" hr' + 'ef=/item/' + at++ + '>x</a>'); busy = false }).observe(end)</script>`, batches)
		}
	})
	done := web.Finished(t, localtest.Hasty("http://a.test/"))
	if got := web.take("GET a.test/item/"); len(got) != batches || warns(done, crawl.WarnRenderIncomplete) {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
}

func TestTheItemsOfAListThatIsCutShortAreSavedAsSeeds(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			io.WriteString(w, `<!DOCTYPE html><div style="height:99px;overflow:auto" onscroll="scrollTop > 50000 && (firstChild.innerHTML = '<a hr' + 'ef=/' + (scrollTop < 90000 ? 'it' + 'em' : 'la' + 'st') + '>x</a>')"><p style="height:99999px"></div><script></script>`)
		}
	})
	done := web.Finished(t, localtest.Hasty("http://a.test/"))
	if got := web.take("GET a.test/item"); len(got) > 0 || !strings.Contains(adviceOf(done, crawl.WarnRenderIncomplete), "missing items as seeds") {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
	if web.Finished(t, localtest.Hasty("http://a.test/", "http://a.test/item")); len(web.take("GET a.test/item")) != 1 {
		t.Error("the advice has not helped")
	}
}

func TestAControlThatMightChangeSomethingIsFollowedOnceTheAdviceIs(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			io.WriteString(w, `<!DOCTYPE html><p>`+strings.Repeat("The text. ", 20)+`</p><button onclick="fetch('/res' + 'ults').then(r => r.text()).then(text => document.body.append(text))">Vote</button><script></script>`)
		}
	})
	request := localtest.Hasty("http://a.test/")
	done := web.Finished(t, request)
	if got := web.take("GET a.test/results"); len(got) > 0 || !strings.Contains(adviceOf(done, crawl.WarnClickWithheld), "clicks set to all") {
		t.Fatalf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
	request.Clicks = new(crawl.ClicksAll)
	done = web.Finished(t, request)
	if got := web.take("GET a.test/results"); len(got) != 1 || warns(done, crawl.WarnClickWithheld) {
		t.Errorf("the advice has led to %q, and %+v", got, done.Warnings)
	}
}

func TestARatingFormIsNotSentAsAPager(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, `<!DOCTYPE html><p>`+strings.Repeat("The text. ", 20)+`</p><script></script><form method=post><p>How good was this article?</p>`)
		for stars := 1; stars <= 5; stars++ {
			fmt.Fprintf(w, `<button name=stars value=%d>%[1]d</button>`, stars)
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Posts, request.Clicks = new(crawl.PostsAll), new(crawl.ClicksAll)
	if done := web.Finished(t, request); done.Progress.Saved == 0 {
		t.Fatalf("it has saved nothing, and warns of %+v", done.Warnings)
	}
	if sent := web.take("POST"); len(sent) > 0 {
		t.Errorf("it has rated the article: %q", sent)
	}
}

func TestALongListOfPostbacksThatIsWholeWarnsOfNothing(t *testing.T) {
	const pages = 120
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if at, _ := strconv.Atoi(r.FormValue("to")); r.URL.Path == "/" {
			fmt.Fprintf(w, `<!DOCTYPE html><form method=post id=f><input type=hidden name=to><script>function back(to) { f.to.value = to; f.submit() }</script><p><a href=/paper/%d>Paper</a></p>`, at)
			if at < pages-1 {
				fmt.Fprintf(w, `<div><a href="javascript:back(%d)">Next</a></div>`, at+1)
			}
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Posts = new(crawl.PostsAll)
	if done := web.Finished(t, request); len(web.take("GET a.test/paper/")) != pages || warns(done, crawl.WarnClickWithheld) {
		t.Errorf("it saved %d URLs, and warned of %+v", done.Progress.Saved, done.Warnings)
	}
}
