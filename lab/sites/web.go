// Package sites judges archives of sites that real programs made, such as MediaWiki and VitePress.
//
// scripts/sites.sh builds the sites, and a Web serves them under names like wiki.test. Read has a
// Chromium that is online visit a site's pages, and notes what it asks for. An archive is complete
// if it holds all of that, and if pywb shows each page's text. Nothing here knows who made the archive.
package sites

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A Site is one program's output.
type Site struct {
	Name  string
	Pages []Page // those that a reader would visit
}

// A Page is a URL, and some text that it shows.
type Page struct{ URL, Text string }

// Home is the URL at which a crawl starts.
func (s Site) Home() string { return "http://" + s.Name + ".test/" }

// A Web serves all sites by the Host header, and so also works as a proxy. It knows no other host.
type Web struct {
	Sites []Site
	dir   string
	php   *exec.Cmd
	wiki  http.Handler
}

// Open reads the folder that scripts/sites.sh made, and starts the wiki.
func Open(dir string) (*Web, error) {
	w := &Web{dir: dir}
	lists, _ := filepath.Glob(filepath.Join(dir, "pages", "*.json"))
	if len(lists) == 0 {
		return nil, fmt.Errorf("no sites in %s: run scripts/sites.sh", dir)
	}
	for _, list := range lists {
		site := Site{Name: strings.TrimSuffix(filepath.Base(list), ".json")}
		data, err := os.ReadFile(list)
		if err := errors.Join(err, json.Unmarshal(data, &site.Pages)); err != nil {
			return nil, err
		}
		w.Sites = append(w.Sites, site)
	}
	w.php = exec.Command("php", "-q", "-S", "127.0.0.1:0", "-t", filepath.Join(dir, "mediawiki"))
	output, err := w.php.StderrPipe()
	if err := errors.Join(err, w.php.Start()); err != nil {
		return nil, err
	}
	greeting, _ := bufio.NewReader(output).ReadString('\n')
	go io.Copy(io.Discard, output)
	address := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(greeting)
	if address == "" {
		w.Close()
		return nil, fmt.Errorf("php says %q", greeting)
	}
	w.wiki = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	return w, nil
}

// Close ends the wiki.
func (w *Web) Close() {
	w.php.Process.Kill()
	w.php.Wait()
}

// ServeHTTP answers as a host for static files would. A site that has fallback.html gives that for every unknown page.
func (w *Web) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	if r.Host == "wiki.test" {
		w.wiki.ServeHTTP(out, r)
		return
	}
	name := filepath.Join(w.dir, "hosts", filepath.Join("/", r.Host, r.URL.Path))
	if strings.HasSuffix(r.URL.Path, "/") {
		name = filepath.Join(name, "index.html")
	}
	info, err := os.Stat(name)
	if err == nil && info.IsDir() {
		http.Redirect(out, r, r.URL.EscapedPath()+"/", http.StatusMovedPermanently)
		return
	} else if err != nil && filepath.Ext(r.URL.Path) == "" {
		name = filepath.Join(w.dir, "hosts", filepath.Base(r.Host), "fallback.html")
	}
	file, err := os.Open(name)
	if err != nil {
		http.NotFound(out, r)
		return
	}
	defer file.Close()
	out.Header().Set("Access-Control-Allow-Origin", "*")
	http.ServeContent(out, r, name, time.Time{}, file)
}
