package meter

import (
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A folder answers as much of S3 as a crawl needs: one bucket, no signatures, no
// uploads in parts. It syncs nothing, which is safe while only processes are killed.
type folder struct{ objects, uploads string }

func openFolder(dir string) (*folder, error) {
	f := &folder{filepath.Join(dir, "objects"), filepath.Join(dir, "uploads")}
	return f, errors.Join(os.MkdirAll(f.objects, 0o777), os.MkdirAll(f.uploads, 0o777))
}

func (f *folder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := objectOf(r)
	path := filepath.Join(f.objects, url.PathEscape(name))
	var err error
	switch {
	case name == "" && r.Method == http.MethodGet:
		err = f.list(w, r.URL.Query())
	case name == "" || r.URL.RawQuery != "":
		fail(w, http.StatusNotImplemented, "NotImplemented")
	case r.Method == http.MethodPut:
		err = f.put(path, contentOf(r))
	case r.Method == http.MethodDelete:
		if err = os.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
			w.WriteHeader(http.StatusNoContent)
			return
		}
	default:
		err = get(w, r, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		fail(w, http.StatusNotFound, "NoSuchKey")
	} else if err != nil {
		fail(w, http.StatusInternalServerError, "InternalError")
	}
}

func fail(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
}

// contentOf undoes the signed chunks in which S3 clients send large objects. They are framed like HTTP's.
func contentOf(r *http.Request) io.Reader {
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return httputil.NewChunkedReader(r.Body)
	}
	return r.Body
}

func (f *folder) put(path string, content io.Reader) error {
	file, err := os.CreateTemp(f.uploads, "")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

func get(w http.ResponseWriter, r *http.Request, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Now(), file)
	return nil
}

func (f *folder) list(w io.Writer, query url.Values) error {
	type object struct {
		Key  string
		Size int64
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string
	}
	files, err := os.ReadDir(f.objects)
	if err != nil {
		return err
	}
	prefix, after := query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))
	var names []string
	for _, file := range files {
		if name, _ := url.PathUnescape(file.Name()); name > after && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	if limit > 0 && len(names) > limit {
		names, page.IsTruncated, page.NextContinuationToken = names[:limit], true, names[limit-1]
	}
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(f.objects, url.PathEscape(name))); err == nil { // or it has just been deleted
			page.Contents = append(page.Contents, object{name, info.Size()})
		}
	}
	xml.NewEncoder(w).Encode(page) // it fails only if the client has gone
	return nil
}
