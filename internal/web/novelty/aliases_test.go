package novelty

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// forum has forty topics. mark writes a session into a link, and a request in which find sees none begins a new one.
func forum(find string, mark func(path, query, session string) string, newSession func(request) string) site {
	pattern := regexp.MustCompile(find)
	return func(r request) answer {
		session := newSession(r)
		if found := pattern.FindStringSubmatch(r.RequestURI()); found != nil {
			session = found[1]
		}
		if r.text("t") == "" {
			return answer{title: "Board", links: each(0, 40, func(i int) string { return mark("/topic.php", fmt.Sprint("t=", i), session) })}
		}
		pasted := fmt.Sprint("/topic.php?t=", (r.number("t")+7)%40)
		return answer{title: "Topic " + r.text("t"), real: r.text("t"), links: []string{mark("/index.php", "f=1", session), pasted}}
	}
}

func inQuery(name string) func(path, query, session string) string {
	return func(path, query, session string) string { return path + "?" + query + "&" + name + "=" + session }
}

// checkAliases requires that each alias stands for a page of the same topic.
func checkAliases(t *testing.T, c *trial) {
	topic := regexp.MustCompile(`(?:[?&]t=|/story/)(\d+)|$`)
	for alias, original := range c.aliases {
		if topic.FindStringSubmatch(alias)[1] != topic.FindStringSubmatch(original)[1] || c.aliases[original] != "" || !c.seen[original] {
			t.Fatalf("%s stands for %s", alias, original)
		}
	}
	if len(c.aliases) == 0 {
		t.Error("no URL was taken for an alias")
	}
}

func hasNoAliases(t *testing.T, c *trial) {
	for alias, original := range c.aliases {
		t.Fatalf("%s stands for %s", alias, original)
	}
}

func TestPagesThatLookAlikeMakeNoParameterIdle(t *testing.T) {
	for _, name := range []string{"revision", "sid", "cfid", "utm_zone"} {
		at := func(page, value int) string {
			return fmt.Sprintf("/p/%d?%s=%016x", page, name, mix(uint64(page), uint64(value+1)))
		}
		specimen{name, home(func(r request) answer {
			var page int
			if fmt.Sscanf(r.Path, "/p/%d", &page); page < 20 {
				return answer{title: "Policy", extra: prose(page)}
			}
			return answer{title: "Policy", extra: prose(r.RequestURI()), real: r.RequestURI()}
		}, each(0, 120, func(i int) string { return at(i/4, i%4) })...), 40, 121}.check(t, hasNoAliases)
	}
}

func TestTheNoticeOfAnExpiredSessionStandsForNoPage(t *testing.T) {
	links := slices.Concat(series("/record;jsessionid=OLD?id=%d", 0, 20), series("/record;jsessionid=NEW?id=%d", 0, 20), series("/record?id=%d", 0, 20))
	specimen{"records", home(func(r request) answer {
		if strings.Contains(r.Path, "OLD") {
			return answer{title: "Your session has expired"}
		}
		return answer{title: "Record", extra: prose(r.text("id")), real: r.RequestURI()}
	}, links...), 40, 61}.check(t, hasNoAliases)
}

func TestPagesAreNotFetchedAgainForEachSession(t *testing.T) {
	hex := func(r request) string { return token(r, hexDigits, 32) }
	mixed := func(r request) string { return token(r, base64URL, 20) }
	for name, s := range map[string]site{
		"sid":               forum(`sid=(\w+)`, inQuery("sid"), hex),
		"PHPSESSID":         forum(`ID=(\w+)`, inQuery("PHPSESSID"), hex),
		"an unknown name":   forum(`besuch=(.+)`, inQuery("besuch"), mixed),
		"new on each page":  forum(`(none)`, inQuery("k"), hex),
		"first":             forum(`s=(\w+)`, func(path, query, session string) string { return path + "?s=" + session + "&" + query }, hex),
		"after a semicolon": forum(`id=(\w+)`, func(path, query, session string) string { return path + ";jsessionid=" + session + "?" + query }, hex),
		"with counters": everywhere(forum(`sid=(\w+)`, inQuery("sid"), hex), func(r request) string {
			menu := series(`<a href="/index.php?f=%d&sid=`+cmp.Or(r.text("sid"), hex(r))+`">`, 0, 8)
			return fmt.Sprint("<p>Viewed ", r.serial, " times", menu)
		}),
		"with the server's time": everywhere(forum(`sid=(\w+)`, inQuery("sid"), hex), func(r request) string {
			return fmt.Sprintf("<p>Made in %.3f seconds", r.random.Float64()/2)
		}),
		"in a folder": forum(`S\((\w+)`, func(path, query, session string) string { return "/(S(" + session + "))" + path + "?" + query }, hex),
	} {
		if slices.Contains([]string{"PHPSESSID", "after a semicolon", "in a folder"}, name) {
			specimen{name, s, 40, 160}.check(t, checkAliases)
		} else {
			specimen{name, s, 40, 4000}.check(t, hasNoAliases)
		}
	}
}

func TestPagesAreFetchedTwiceAndNotForEachSource(t *testing.T) {
	for format, most := range map[string]int64{"utm_source=related&utm_content=%d": 81, "fbclid=x%d": 81, "herkunft=story-%d": 801, "ref=%d": 801, "src=rel&pos=s%d": 801} {
		check := checkAliases
		if most > 81 {
			check = hasNoAliases
		}
		specimen{format, func(r request) answer {
			var n int
			fmt.Sscanf(r.Path, "/story/%d", &n)
			return answer{title: r.Path, real: r.Path, links: each(1, 21, func(i int) string { return fmt.Sprintf("/story/%d?"+format, (n+i)%40, n) })}
		}, 41, most}.check(t, check)
	}
}

func TestOnePageThatIgnoresAParameterDoesNotSpeakForAnother(t *testing.T) {
	specimen{"offers", func(r request) answer {
		switch r.Path {
		case "/":
			return answer{title: "Shop", real: "/", links: []string{"/about?utm_content=top", "/about?utm_content=foot", "/offers"}}
		case "/offers":
			return answer{title: "Offers", real: r.Path, links: each(1, 9, func(i int) string { return fmt.Sprint("/offer?utm_content=", word(i)) })}
		case "/offer":
			return answer{title: "Offer " + r.RawQuery, real: r.RawQuery}
		}
		return answer{title: "About", real: r.Path}
	}, 11, 12}.check(t, hasNoAliases)
}

func TestATrackingParameterThatASiteHeedsMakesNoAlias(t *testing.T) {
	for name, differing := range map[string]func(value int) answer{
		"words":         func(n int) answer { return answer{title: "Offer", extra: prose(n)} },
		"the value":     func(n int) answer { return answer{title: fmt.Sprint("Offer ", n)} },
		"a long number": func(n int) answer { return answer{title: fmt.Sprint("Offer ", 1_000_000+7*n)} },
		"a link": func(n int) answer {
			return answer{title: "Offer", extra: `<a href="http://b.test/` + word(n) + `">Buy</a>`}
		},
		"a picture": func(n int) answer { return answer{title: "Offer", extra: `<img src="/` + word(n) + `.png">`} },
		"a file":    func(n int) answer { return answer{bytes: word(n)} },
	} {
		specimen{name, home(func(r request) answer {
			if r.Path != "/offer" {
				return answer{bytes: r.Path}
			}
			a := differing(r.number("utm_content"))
			a.real = r.RequestURI()
			return a
		}, series("/offer?utm_content=%d", 0, 8)...), 8, 17}.check(t, hasNoAliases)
	}
}

func TestEachPageShowsForEachParameterWhetherItIsIdle(t *testing.T) {
	tracker := New(nil)
	save := func(url, content string) {
		tracker.Judge(Page{Entry: crawl.Entry{URL: url, Path: "L"}, Status: 200, Sketch: OfFile(content)})
		tracker = New([][]byte{tracker.Take(true)})
	}
	want := func(url, original string) {
		t.Helper()
		if got, ok := tracker.Original(url); ok != (original != "") || ok && got != original {
			t.Errorf("%s stands for %q (%v), want %q", url, got, ok, original)
		}
	}
	for _, url := range []string{"http://a.test/1", "http://a.test/2", "http://b.a.test/1", "http://a.test/3?gclid=1", "http://a.test/4?PHPSESSID=1", "http://a.test/4?PHPSESSID=2"} {
		save(url, "same")
	}
	want("http://a.test/1?utm_source=x", "")
	want("http://a.test/4?PHPSESSID=3", "http://a.test/4?PHPSESSID=2")
	save("http://a.test/1?utm_source=x", "same")
	want("http://a.test/1?utm_source=y", "http://a.test/1")
	for _, url := range []string{"http://a.test/2?utm_source=y", "http://a.test/1?utm_source=y&utm_term=z", "http://b.a.test/1?utm_source=y", "http://a.test/2?utm_source=y&utm_term=z", "http://a.test/3?utm_source=y", "http://a.test/4?PHPSESSID=3&utm_term=z"} {
		want(url, "")
	}
	save("http://a.test/2?utm_source=y&utm_term=z", "other")
	save("http://a.test/1?utm_source=y&utm_term=z", "same")
	want("http://a.test/1?utm_source=z", "")
}

func TestAnIDThatOnlyLooksLikeASessionsIsKept(t *testing.T) {
	id := func(n int) string { return fmt.Sprintf("%016x%016x", mix(1, uint64(n)), mix(2, uint64(n))) }
	documents := each(0, 300, func(n int) string { return fmt.Sprintf("/show.php?shelf=%d&sid=%s", n%5, id(n)) })
	document := func(r request) answer {
		return answer{title: "Document", extra: prose(r.text("sid")), real: r.text("sid")}
	}
	whole(t, "documents", 300, home(document, documents...))
	whole(t, "the first are withdrawn", 260, home(func(r request) answer {
		if slices.Index(documents, r.RequestURI()) < 40 {
			return answer{title: "Withdrawn"}
		}
		return document(r)
	}, documents...))
	whole(t, "they show only their ids", 300, home(func(r request) answer {
		return answer{title: "Shelf " + r.text("shelf") + ", document " + r.text("sid"), real: r.text("sid")}
	}, documents...))
	whole(t, "they show only a picture", 300, home(withFiles(func(r request) answer {
		return answer{title: "Shelf " + r.text("shelf"), extra: `<img src="/file/x?id=` + id(int(hashWord([]byte(r.text("sid"))))) + `">`, real: r.text("sid")}
	}), documents...))
	board := forum(`sid=(\w+)`, inQuery("sid"), func(r request) string { return token(r, hexDigits, 32) })
	whole(t, "beside a forum", 340, func(r request) answer {
		if r.Path == "/show.php" {
			return document(r)
		} else if r.Path == "/library" && r.number("floor") < 4 {
			return answer{title: word(r.number("floor")), links: []string{fmt.Sprint("/library?floor=", r.number("floor")+1)}}
		} else if r.Path == "/library" {
			return answer{title: "Library", links: documents}
		}
		a := board(r)
		a.links = append(a.links, "/library")
		return a
	})
	whole(t, "languages, of which only the last page has any", 8, home(func(r request) answer {
		a := answer{title: "Page", extra: prose(r.Path)}
		for language := range strings.FieldsSeq("en de fr cy es it pt-BR nl") {
			a.links = append(a.links, "?hl="+language)
		}
		if r.Path == "/p/39" && r.text("hl") != "" {
			a.extra, a.real = prose(r.RequestURI()), r.text("hl")
		}
		return a
	}, series("/p/%d", 0, 40)...))
}

func TestANameLacksOnlyIdleParameters(t *testing.T) {
	for url, want := range map[string]string{
		"/a?utm_source=x":                     "/a",
		"/a?utm_source=x&b=1&UTM_Term=y&c":    "/a?b=1&c",
		"/a?gclid=1&fbclid=2&b=1":             "/a?b=1",
		"/a;jsessionid=A1.n1;v=2/b?c=/d;e?f":  "/a;v=2/b?c=/d;e?f",
		"/(S(abc))/a.aspx?b":                  "/a.aspx?b",
		"/index.php?PHPSESSID=1;topic=3":      "/index.php?topic=3",
		"/utm_source=x?q=utm_source&sid=1234": "/utm_source=x?q=utm_source&sid=1234",
		"/a?":                                 "/a?",
	} {
		if got := urlwords.Bare("http://a.test" + url); got != "http://a.test"+want {
			t.Errorf("%s has the name %s, want %s", url, got, want)
		}
	}
}
