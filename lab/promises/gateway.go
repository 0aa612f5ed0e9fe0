//go:build linux

package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
)

// A gateway is one address of the store. Something else can come to answer there.
type gateway struct {
	page atomic.Int64 // if set, a web page with this status answers everything, also on connections that are open

	mu     sync.Mutex
	behind http.Handler
	conns  map[net.Conn]bool
}

type behindKey struct{}

func (g *gateway) serve(listener net.Listener) {
	server := http.Server{Handler: g,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.conns[conn] = true
			return context.WithValue(ctx, behindKey{}, g.behind)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				g.mu.Lock()
				defer g.mu.Unlock()
				delete(g.conns, conn)
			}
		}}
	server.Serve(listener)
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if status := g.page.Load(); status != 0 {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(int(status))
		io.WriteString(w, "<html><body>We will be back soon.</body></html>")
		return
	}
	r.Context().Value(behindKey{}).(http.Handler).ServeHTTP(w, r)
}

// replace puts another server at the address. The old one's connections end with it.
func (g *gateway) replace(behind http.Handler) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.behind = behind
	for conn := range g.conns {
		conn.Close()
	}
}

// wrongStore puts a store that is not the cluster's behind the gateways for a while. Nothing in it may change.
func (l lane) wrongStore(f *Fault, at ...*gateway) {
	wrong := &store{history: l.history, objects: map[string]object{}}
	switch f.What = pick(l.Rand, "without the bucket", "with an empty bucket", "of another cluster"); f.What {
	case "without the bucket":
		wrong.noBucket.Store(true)
	case "of another cluster": // whose packs happen to have our names, so that garbage collection would take them
		l.store.mu.Lock()
		for key, o := range l.store.objects {
			if strings.HasPrefix(key, "data/") {
				wrong.objects[key] = o
			} else if strings.HasPrefix(key, "cluster/") {
				wrong.objects["cluster/another"] = o
			}
		}
		l.store.mu.Unlock()
	}
	var changes atomic.Int64
	var example atomic.Value
	for _, g := range at {
		g.replace(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
			if r.Method != "GET" && r.Method != "HEAD" && (key == "" || !wrong.noBucket.Load()) {
				changes.Add(1)
				example.CompareAndSwap(nil, r.Method+" "+r.URL.Path+" from "+r.RemoteAddr)
			}
			wrong.ServeHTTP(w, r)
		}))
	}
	sleep(l.between(6, 12))
	for _, g := range at {
		g.replace(l.store)
	}
	l.history.test(79, changes.Load() == 0, "%s: a store %s got %d writes and deletions, such as %v", f.Name, f.What, changes.Load(), example.Load())
}

// content returns nil if there is no such object.
func (s *store) content(key string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.objects[key].data
}

// set replaces an object, or with nil deletes it.
func (s *store) set(key string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.objects, key); data != nil {
		s.objects[key] = newObject(data)
	}
}

// flip changes one bit of an object, so far into it, and reports whether there is such an object.
func (s *store) flip(key string, where float64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, found := s.objects[key]
	if found {
		o.data = append([]byte(nil), o.data...)
		o.data[int(where*float64(len(o.data)))] ^= 1
		s.objects[key] = o
	}
	return found
}
