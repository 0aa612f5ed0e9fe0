package web

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Kind is a way for a site to behave. A hostile site has a harmless robots.txt, and a
// harmless front page with links to Pages bad ones.
type Kind string

// The kinds of site.
const (
	Ordinary Kind = ""
	Folder   Kind = "folder" // the server's folder of real files
	Party    Kind = "cdn"    // a third party, whose files other sites embed

	Tarpit   Kind = "tarpit"   // never answers
	Endless  Kind = "endless"  // a body that never ends
	Drip     Kind = "drip"     // the same, a byte at a time
	Bomb     Kind = "bomb"     // 4 GiB of HTML in 4 MB of gzip
	Huge     Kind = "huge"     // a file of KB kibibytes that does not compress
	Headers  Kind = "headers"  // 64 MiB of headers
	Million  Kind = "million"  // a page with a million links
	Swelling Kind = "swelling" // a small page whose links, under a long base, come to 40 MB
	Loop     Kind = "loop"     // redirects in a circle, and on without end
	Calendar Kind = "calendar" // there is always a next month, and a deeper folder
	Params   Kind = "params"   // every answer links to URLs never seen before
	Broken   Kind = "broken"   // not quite HTTP, in several ways
	BadTLS   Kind = "badtls"   // noise in place of a handshake

	// These attack a browser, once the site has answered their first request.
	Spin   Kind = "spin"   // a loop without end
	Hoard  Kind = "hoard"  // takes all the memory that it can
	Scroll Kind = "scroll" // whoever scrolls to its end gets more from the site
)

func (k Kind) known() bool {
	return slices.Contains([]Kind{
		Ordinary, Folder, Party, Tarpit, Endless, Drip, Bomb, Huge,
		Headers, Million, Swelling, Loop, Calendar, Params, Broken, BadTLS, Spin, Hoard, Scroll,
	}, k)
}

// Hostile reports whether responses of this kind may be cut short or malformed.
func (k Kind) Hostile() bool { return k != Ordinary && k != Folder && k != Party }

func (x *exchange) misbehave() bool {
	if x.path == "/" {
		var hrefs []string
		for i := range max(1, x.site.Pages) {
			hrefs = append(hrefs, fmt.Sprintf("/bad/%d", i))
		}
		return x.linkTo(hrefs...)
	}
	var n int
	if _, err := fmt.Sscanf(x.path, "/bad/%d", &n); err != nil || n < 0 {
		return x.notFound()
	}
	switch x.site.Kind {
	case Tarpit:
		x.conn.linger(24 * time.Hour)
		return x.abort()
	case Endless:
		return x.forever(bytes.Repeat(x.server.prose[0], 100), 0)
	case Drip:
		return x.forever([]byte("."), 500*time.Millisecond)
	case Bomb:
		return x.respond(200, htmlType+"Content-Encoding: gzip\r\n", x.server.bomb())
	case Huge:
		return x.hugeFile(x.site.KB << 10)
	case Headers:
		return x.hugeHeaders()
	case Million:
		return x.millionLinks(n)
	case Swelling:
		return x.swellingLinks(n)
	case Loop:
		if n < 2 {
			return x.redirect(fmt.Sprintf("/bad/%d", 1-n))
		}
		return x.redirect(fmt.Sprintf("/bad/%d", n+1000))
	case Calendar:
		return x.linkTo(fmt.Sprintf("/bad/%d", n+1), x.path+"/day", x.path+"/"+strings.Repeat("x", 700))
	case Params:
		return x.linkTo(fmt.Sprintf("/bad/%d?session=%d", n, x.Serial), fmt.Sprintf("/bad/%d?sort=%d", n, x.Serial))
	case Spin:
		return x.runScript(n, `for (;;);`)
	case Hoard:
		return x.runScript(n, `for (const kept = [];;) kept.push(new Uint8Array(1 << 24).fill(1))`)
	case Scroll:
		return x.runScript(n, `let cursor = 0;
			const grow = () => document.body.insertAdjacentHTML("beforeend", "<p style='height: 200vh'>more");
			grow();
			onscroll = () => fetch("/more?page=" + location.pathname + "&cursor=" + cursor++).then(grow)`)
	}
	return x.brokenHTTP(n)
}

func (x *exchange) runScript(n int, script string) bool {
	return x.respond(200, htmlType, fmt.Appendf(nil, `<!DOCTYPE html><body><script>fetch("/data/" + %d).then(() => { %s })</script>`, n, script))
}

func (x *exchange) linkTo(hrefs ...string) bool {
	var body []byte
	for _, href := range hrefs {
		body = fmt.Appendf(body, "<a href=%q>on</a>\n", href)
	}
	return x.respond(200, htmlType, body)
}

func (x *exchange) send(b []byte) bool {
	_, err := x.conn.Write(b)
	return err == nil
}

func (x *exchange) forever(piece []byte, pause time.Duration) bool {
	ok := x.send(x.appendHead(nil, 200, htmlType+"Transfer-Encoding: chunked\r\n", -1, 0))
	chunk := fmt.Appendf(nil, "%x\r\n%s\r\n", len(piece), piece)
	for ok {
		ok = x.send(chunk) && x.conn.linger(pause)
	}
	return x.abort()
}

// hugeFile repeats a block that is longer than gzip's window.
func (x *exchange) hugeFile(size int) bool {
	block := appendNoise(nil, x.site.salt^uint64(x.Ref), 1<<20)
	whole, rest := size/len(block), block[:size%len(block)]
	digest := NewDigest()
	for range whole {
		digest.Write(block)
	}
	digest.Write(rest)
	pending := x.appendHead(nil, 200, "Content-Type: application/octet-stream\r\n", size, digest.Sum64())
	for range whole {
		if !x.send(pending) {
			return x.abort()
		}
		pending = block
	}
	return x.finish(slices.Concat(pending, rest))
}

func (x *exchange) hugeHeaders() bool {
	line := []byte("X-Padding: " + strings.Repeat("x", 1<<16) + "\r\n")
	ok := x.send([]byte("HTTP/1.1 200 OK\r\n"))
	for i := 0; ok && i < 1024; i++ {
		ok = x.send(line)
	}
	if !ok {
		return x.abort()
	}
	return x.finish([]byte("Content-Length: 0\r\n\r\n"))
}

func (x *exchange) millionLinks(n int) bool {
	var body []byte
	for i := range 1_000_000 {
		body = fmt.Appendf(body, "<a href=/%x>", n<<20+i)
	}
	return x.respond(200, htmlType, body)
}

// swellingLinks alternates long and short URLs, so that neighbours share no prefix.
func (x *exchange) swellingLinks(n int) bool {
	body := fmt.Appendf(nil, "<base href=/%d/%s/>", n, strings.Repeat("x", 1900))
	for i := 0; len(body) < 500<<10; i++ {
		body = fmt.Appendf(body, "<a href=%x><a href=/%x>", i, i)
	}
	return x.respond(200, htmlType, body)
}

func (x *exchange) brokenHTTP(n int) bool {
	const notGzip = "HTTP/1.1 200 OK\r\n" + htmlType + "Content-Encoding: gzip\r\nConnection: close\r\n\r\nnot gzip"
	answers := []string{
		"",
		string(appendNoise(nil, 7, 2000)),
		"HTTP/1.1 200 OK\r\nContent-Le",
		"HTTP/1.1 200 OK\r\nContent-Length: 5000\r\n\r\nshort",
		"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\nnegative",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffffff\r\nchunk",
		notGzip,
		"HTTP/1.1 99999 What\r\n\r\n",
		"HTTP/1.1 301 Moved\r\nLocation: http://[::bad\r\nConnection: close\r\n\r\n",
		strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 1000),
	}
	answer := answers[n%len(answers)]
	if answer == notGzip { // Only its content is broken, so the page has been served.
		x.Status = 200
	}
	x.finish([]byte(answer))
	return false
}

// newBomb repeats one gzip member, which decoders read as one stream.
func newBomb() []byte {
	var member bytes.Buffer
	w := gzip.NewWriter(&member)
	w.Write(bytes.Repeat([]byte(" "), 16<<20))
	w.Close()
	return bytes.Repeat(member.Bytes(), 256)
}
