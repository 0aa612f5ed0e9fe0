package storetest

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

// OpenS3 returns the real S3 client, with the gateways g0, g1 and so on. For each
// request it asks which handler is in a gateway's place. It needs no sockets.
func OpenS3(ctx context.Context, gateways int, serving func(gateway int) http.Handler) (store.Store, error) {
	query := url.Values{}
	for i := range gateways {
		query.Add("endpoint", fmt.Sprint("http://g", i))
	}
	return store.OpenS3(ctx, &url.URL{Scheme: "s3", Host: "bucket", RawQuery: query.Encode()}, transport(serving))
}

type transport func(gateway int) http.Handler

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	gateway, _ := strconv.Atoi(r.URL.Host[1:])
	w := httptest.NewRecorder()
	t(gateway).ServeHTTP(w, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

// WebServer answers every request with the same page, as it would with a file.
func WebServer(status int, page string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		describe(w, len(page))
		w.WriteHeader(status)
		_, _ = io.WriteString(w, page)
	})
}

func describe(w http.ResponseWriter, size int) {
	w.Header().Set("ETag", `"1"`)
	w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
	w.Header().Set("Content-Length", strconv.Itoa(size))
}

// Gateway serves as much of S3 as the client needs for objects of up to 16 MiB. If s is nil, it has no bucket.
func Gateway(s store.Store) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		if s == nil {
			refuse(w, http.StatusNotFound, "NoSuchBucket")
			return
		}
		switch err := serve(w, r, s); {
		case errors.Is(err, store.ErrNotFound):
			refuse(w, http.StatusNotFound, "NoSuchKey")
		case errors.Is(err, store.ErrFull):
			refuse(w, http.StatusForbidden, "QuotaExceeded")
		case err != nil:
			refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
		}
	})
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func serve(w http.ResponseWriter, r *http.Request, s store.Store) error {
	_, name, _ := strings.Cut(r.URL.Path[1:], "/")
	switch {
	case name == "":
		return serveList(w, r, s)
	case r.Method == http.MethodPut:
		var data bytes.Buffer
		if r.Body != nil {
			if _, err := data.ReadFrom(r.Body); err != nil {
				return err
			}
		}
		return store.Write(r.Context(), s, name, data.Bytes())
	case r.Method == http.MethodDelete:
		err := s.Delete(r.Context(), name)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	}
	data, err := store.Read(r.Context(), s, name)
	if err == nil {
		describe(w, len(data))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
	return err
}

func serveList(w http.ResponseWriter, r *http.Request, s store.Store) error {
	type entry struct {
		Key  string
		Size int64
	}
	type ListBucketResult struct{ Contents []entry }
	var result ListBucketResult
	for object, err := range s.List(r.Context(), r.URL.Query().Get("prefix"), r.URL.Query().Get("start-after")) {
		if err != nil {
			return err
		}
		result.Contents = append(result.Contents, entry{object.Name, object.Size})
	}
	return xml.NewEncoder(w).Encode(result)
}
