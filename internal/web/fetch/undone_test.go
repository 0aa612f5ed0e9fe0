package fetch

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

func foreignBodies() []string {
	bodies := []string{
		"1\r\n00:00:01,000 --> 00:00:02,000\r\nHello\r\n", "2019;12;4\n2020;13;5\n", "2019\r\n2020\r\n", "1\n2\n3\n", "0\n\nzero", "0\r\n1\r\n", "face\n",
		strings.Repeat("20190101;12\n", 20_000), `{"ok":true}`, "[]", "\xef\xbb\xbf<html>", "Gr\xf6\xdfe der Stadt", "Größe der Stadt und ihrer Teile",
	}
	for seed := range 20 {
		noise := make([]byte, 1<<seed)
		rand.NewChaCha8([32]byte{byte(seed)}).Read(noise)
		bodies = append(bodies, "\x89PNG\r\n\x1a\n"+string(noise), "wOF2"+string(noise), fmt.Sprintf("%x", noise))
	}
	return bodies
}

func openForeign(t *testing.T, fields, body string, cut bool) (coding, payload string) {
	response := "HTTP/1.1 200 OK\r\n" + fields + "\r\n" + body
	saved, err := OpenSaved(strings.NewReader(response), &Foreign{int64(len(body)), cut, func() (io.Reader, error) { return strings.NewReader(response), nil }})
	if err != nil {
		t.Fatal(err)
	}
	read, _ := io.ReadAll(saved.Payload)
	return saved.Header.Get("Content-Encoding"), string(read)
}

func TestAnotherProgramsBodyIsReadWithOrWithoutItsChunks(t *testing.T) {
	const field = "Transfer-Encoding: chunked\r\n"
	random := rand.New(rand.NewPCG(1, 1))
	for _, body := range foreignBodies() {
		var chunks string
		for rest := body; rest != ""; {
			n := 1 + random.IntN(len(rest))
			chunks, rest = chunks+fmt.Sprintf("%x\r\n%s\r\n", n, rest[:n]), rest[n:]
		}
		for _, saved := range []string{body, chunks + "0\r\n\r\n"} {
			if _, got := openForeign(t, field, saved, false); got != body {
				t.Errorf("%.50q is read as %.50q", saved, got)
			}
		}
		if _, got := openForeign(t, field, fmt.Sprintf("%x\r\n%s", len(body)+1, body), true); got != body {
			t.Errorf("%.50q, cut within its first chunk, is read as %.50q", body, got)
		}
	}
}

func TestAnotherProgramsChunksNeedNotBeTidy(t *testing.T) {
	long := strings.Repeat("text ", 80_000)
	cases := map[string]string{
		"5\r\nhello\r\n": "hello", "5\r\nhello": "hello", "5\r\nhello\r\n0\r\n\r\njunk": "hello", "5;a=b\r\nhello\r\n6\r\n wor": "hello wor",
	}
	for _, form := range []string{"%x;a=b\r\n%s\r\n", "%x\n%s\n", "%x\r\n%s\r\n"} {
		for _, payload := range []string{long, strings.Repeat("12\r\n", 0x10000)} {
			chunk := fmt.Sprintf(form, len(payload), payload)
			cases[chunk], cases[chunk+"0\r\n\r\n"], cases[chunk+chunk+"0\r\n\r\n"] = payload, payload, payload+payload
		}
	}
	for _, line := range []string{"30000;12;4\n", "30000\n", "30000\r\n", "20271;Größe\r\n"} {
		table := strings.Repeat(line, 100_000)
		cases[table] = table
	}
	cases["1\r\n2\r\n3\r\n"] = "1\r\n2\r\n3\r\n"
	for saved, want := range cases {
		if _, got := openForeign(t, "Transfer-Encoding: chunked\r\n", saved, false); got != want {
			t.Errorf("%.50q, of %d bytes, is read as %.50q", saved, len(saved), got)
		}
	}
}

func TestAnotherProgramsGzipIsCalledSoUnderDeflate(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	io.WriteString(w, "page")
	w.Close()
	if coding, got := openForeign(t, "Content-Encoding: deflate\r\n", packed.String(), false); coding != "gzip" || got != packed.String() {
		t.Errorf("it is read as %q in %q", got, coding)
	}
}

func TestAnotherProgramsBodyKeepsOnlyACodingThatItHas(t *testing.T) {
	for name, writer := range map[string]func(io.Writer) io.WriteCloser{
		"br":      func(w io.Writer) io.WriteCloser { return brotli.NewWriterLevel(w, 4) },
		"x-gzip":  func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"deflate": func(w io.Writer) io.WriteCloser { return zlib.NewWriter(w) },
		"Deflate": func(w io.Writer) io.WriteCloser { bare, _ := flate.NewWriter(w, 1); return bare },
		"zstd":    func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
	} {
		field := "Content-Encoding: " + name + "\r\n"
		for _, body := range foreignBodies() {
			var packed bytes.Buffer
			w := writer(&packed)
			io.WriteString(w, body)
			w.Close()
			for saved, want := range map[string]string{body: "", packed.String(): strings.ToLower(name)} {
				if coding, got := openForeign(t, field, saved, false); coding != want || got != saved {
					t.Errorf("%.30q under %s is read as %.30q in %q", saved, name, got, coding)
				}
			}
		}
		const page = "<title>Größe</title>"
		if _, _, content := ParseSaved([]byte("HTTP/1.1 200 OK\r\n"+field+"\r\n"+page), 100); string(content) != page {
			t.Errorf("under %s, a decoded page has the content %q", name, content)
		}
	}
}

func FuzzAnotherProgramsBodyIsServedOrIsChunked(f *testing.F) {
	for _, body := range foreignBodies()[:7] {
		f.Add(body, false)
	}
	f.Add("0000\r", true)
	f.Fuzz(func(t *testing.T, body string, cut bool) {
		if _, got := openForeign(t, "Transfer-Encoding: chunked\r\nContent-Encoding: br\r\n", body, cut); got != body && !strings.Contains(body, "\n") {
			t.Errorf("%q is read as %q", body, got)
		}
	})
}
