package store

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
)

func at(t *testing.T, endpoints string, answer script) (*s3, error) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	return newS3(&url.URL{Scheme: "s3", Host: "bucket", RawQuery: url.Values{"endpoint": strings.Fields(endpoints)}.Encode()}, answer)
}

func TestAStoreCanCheckEveryUploadOverTLS(t *testing.T) {
	for _, endpoints := range []string{"https://g0", "http://g0 https://g1"} {
		synctest.Test(t, func(t *testing.T) {
			s, err := at(t, endpoints, func(r *http.Request) (*http.Response, error) {
				hash := sha256.New()
				io.Copy(hash, r.Body)
				if claimed := r.Header.Get("X-Amz-Content-Sha256"); claimed != hex.EncodeToString(hash.Sum(nil)) {
					t.Errorf("%s: %d bytes are sent as %s", endpoints, r.ContentLength, claimed)
				}
				return accept()
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, size := range []int64{1, maxPrehashedBytes + 1} {
				if err := s.Put(t.Context(), "a", zeros{}, size); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestTheEndpointsRegionIsWhereTheDataGoes(t *testing.T) {
	for _, variable := range []string{"", "us-west-2"} {
		synctest.Test(t, func(t *testing.T) {
			t.Setenv("AWS_REGION", variable)
			s, err := at(t, "https://s3.eu-central-1.amazonaws.com", func(r *http.Request) (*http.Response, error) {
				if !strings.Contains(r.URL.Host, ".eu-central-1.") || !strings.Contains(r.Header.Get("Authorization"), "/eu-central-1/") {
					t.Errorf("with AWS_REGION=%q, a request goes to %s", variable, r.URL.Host)
				}
				return accept()
			})
			if err != nil {
				t.Fatal(err)
			}
			if err := putSmall(t.Context(), s); err != nil {
				t.Error(err)
			}
		})
	}
	if _, err := at(t, "https://s3.eu-central-1.amazonaws.com https://s3.us-west-2.amazonaws.com", nil); err == nil {
		t.Error("endpoints in two regions are accepted")
	}
}

func TestAnObjectThatIsAbsentCountsAsDeleted(t *testing.T) {
	for code, deleted := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := scripted(t, func(*http.Request) (*http.Response, error) { return refuse(http.StatusNotFound, code) })
			if err := s.Delete(t.Context(), "a"); (err == nil) != deleted {
				t.Errorf("%s: %v", code, err)
			}
		})
	}
}
