//go:build linux

package main

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// store is one S3 bucket in memory. It never loses or reorders what it has
// acknowledged, but it can be away, slow, or lose its answers.
type store struct {
	history *recorder
	mode    atomic.Value // a string; see ServeHTTP
	mu      sync.Mutex
	objects map[string]object
	unknown sync.Once
	words   sync.Map // each marked word that was ever uploaded, to the path of an object that had it

	noBucket atomic.Bool
}

type object struct {
	data []byte
	etag string
	at   time.Time
}

func newObject(data []byte) object {
	return object{slices.Clone(data), fmt.Sprintf(`"%x"`, md5.Sum(data)), time.Now()}
}

func (s *store) is(mode string) bool { return s.mode.Load() == mode }

func s3Error(w http.ResponseWriter, status int, code string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err == nil && strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body, err = unchunk(body)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	s.search(r.URL.Path, body)
	w.Header().Set("X-Amz-Request-Id", strconv.FormatUint(rand.Uint64(), 16))
	writes, unlucky := r.Method != "GET" && r.Method != "HEAD", rand.IntN(3) == 0
	switch {
	case s.is("errors"), s.is("no-writes") && writes, s.is("no-reads") && !writes:
		s3Error(w, 503, "ServiceUnavailable")
		return
	case s.is("full") && r.Method == "PUT":
		s3Error(w, 507, "InsufficientCapacity")
		return
	case s.is("hangs"): // and then does what was asked, although the caller may have given up
		for s.is("hangs") {
			sleep(0.05)
		}
		sleep(rand.Float64())
	case s.is("slow"):
		sleep(slowestRequest * rand.Float64())
	case s.is("late-writes") && writes && unlucky:
		sleep(2 + 10*rand.Float64())
	case s.is("very-late-writes") && writes && unlucky: // the documents reckon with a network that delivers a minute late
		sleep(60)
	case s.is("loses-answers") && unlucky:
		w = &brokenAnswer{ResponseWriter: w}
		defer panic(http.ErrAbortHandler)
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch query := r.URL.Query(); {
	case r.Method == "PUT" && key == "":
		s.noBucket.Store(false)
	case s.noBucket.Load():
		s3Error(w, 404, "NoSuchBucket")
	case query.Has("uploads"), query.Has("uploadId"), r.Header.Get("X-Amz-Copy-Source") != "":
		s.refuse(w, r)
	case key != "":
		s.serveObject(w, r, key, body)
	case r.Method == "HEAD":
	case query.Has("location"):
		io.WriteString(w, "<LocationConstraint></LocationConstraint>")
	case query.Get("list-type") == "2":
		s.list(w, r)
	case query.Has("versions") && query.Get("delimiter") == "":
		s.listVersions(w, query.Get("prefix"))
	case query.Has("delete"):
		var request struct{ Object []struct{ Key string } }
		xml.Unmarshal(body, &request)
		s.mu.Lock()
		for _, o := range request.Object {
			delete(s.objects, o.Key)
		}
		s.mu.Unlock()
		io.WriteString(w, "<DeleteResult></DeleteResult>")
	default:
		s.refuse(w, r)
	}
}

const wordMark = "marked-"

var markedWord = regexp.MustCompile(wordMark + "[0-9a-f]{16}")

// search notes the marked words in an upload. It unpacks nothing.
func (s *store) search(path string, body []byte) {
	for _, word := range markedWord.FindAll(body, -1) {
		s.words.Store(string(word), path)
	}
}

func (s *store) refuse(w http.ResponseWriter, r *http.Request) {
	s.unknown.Do(func() {
		s.history.note("no-verdict", "the stand-in for S3 does not know %s %s; teach store.go, or use --store folder", r.Method, r.URL)
	})
	s3Error(w, 501, "NotImplemented")
}

func (s *store) serveObject(w http.ResponseWriter, r *http.Request, key string, body []byte) {
	fresh := newObject(body)
	s.mu.Lock()
	old, found := s.objects[key]
	match := r.Header.Get("If-Match")
	barred := r.Method == "PUT" && (found && r.Header.Get("If-None-Match") != "" || match != "" && match != old.etag)
	if r.Method == "PUT" && !barred {
		s.objects[key] = fresh
	} else if r.Method == "DELETE" {
		delete(s.objects, key)
	}
	s.mu.Unlock()
	switch {
	case barred:
		s3Error(w, 412, "PreconditionFailed")
	case r.Method == "PUT":
		w.Header().Set("ETag", fresh.etag)
	case r.Method == "DELETE":
		w.WriteHeader(204)
	case !found:
		s3Error(w, 404, "NoSuchKey")
	default:
		w.Header().Set("ETag", old.etag)
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", old.at, bytes.NewReader(old.data))
	}
}

func (s *store) list(w http.ResponseWriter, r *http.Request) {
	type entry struct {
		Key, LastModified, ETag string
		Size                    int
	}
	var result struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
		Contents              []entry
	}
	query := r.URL.Query()
	if query.Get("delimiter") != "" {
		s.refuse(w, r)
		return
	}
	prefix, after := query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))
	s.mu.Lock()
	for key, o := range s.objects {
		if key > after && strings.HasPrefix(key, prefix) {
			result.Contents = append(result.Contents, entry{key, o.at.UTC().Format("2006-01-02T15:04:05.000Z"), o.etag, len(o.data)})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(result.Contents, func(a, b entry) int { return strings.Compare(a.Key, b.Key) })
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	if limit <= 0 || limit > 1000 {
		limit = 1000
	}
	if len(result.Contents) > limit {
		result.Contents, result.IsTruncated, result.NextContinuationToken = result.Contents[:limit], true, result.Contents[limit-1].Key
	}
	w.Header().Set("Content-Type", "application/xml")
	xml.NewEncoder(w).Encode(result)
}

// listVersions answers as a bucket that keeps no old versions, and in one page: each object is its own latest version, whose id is "null".
func (s *store) listVersions(w http.ResponseWriter, prefix string) {
	type version struct {
		Key      string
		ID       string `xml:"VersionId"`
		IsLatest bool
		Size     int
	}
	var result struct {
		XMLName xml.Name `xml:"ListVersionsResult"`
		Version []version
	}
	s.mu.Lock()
	for key, o := range s.objects {
		if strings.HasPrefix(key, prefix) {
			result.Version = append(result.Version, version{key, "null", true, len(o.data)})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(result.Version, func(a, b version) int { return strings.Compare(a.Key, b.Key) })
	w.Header().Set("Content-Type", "application/xml")
	xml.NewEncoder(w).Encode(result)
}

// unchunk takes the signatures out of a streamed upload.
func unchunk(body []byte) (data []byte, err error) {
	for {
		line, rest, _ := bytes.Cut(body, []byte("\r\n"))
		hexSize, _, _ := strings.Cut(string(line), ";")
		size, err := strconv.ParseInt(hexSize, 16, 32)
		if err != nil || size == 0 {
			return data, err
		} else if int(size)+2 > len(rest) {
			return nil, io.ErrUnexpectedEOF
		}
		data, body = append(data, rest[:size]...), rest[size+2:]
	}
}

// brokenAnswer sends half of the first piece of a body, and no more.
type brokenAnswer struct {
	http.ResponseWriter
	broken bool
}

func (b *brokenAnswer) Write(data []byte) (int, error) {
	if !b.broken {
		b.broken = true
		b.ResponseWriter.Write(data[:len(data)/2])
		b.ResponseWriter.(http.Flusher).Flush()
	}
	return 0, io.ErrClosedPipe
}
