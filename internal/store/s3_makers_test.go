package store

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/zeebo/xxh3"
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
			for _, size := range []int64{1, maxHedgedBytes + 1} {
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

func TestAPrefixHoldsAllOfAClustersObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked []string
		t.Setenv("AWS_ACCESS_KEY_ID", "key")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
		u, _ := url.Parse("s3://bucket/web/archive/?endpoint=http://g0")
		s, err := newS3(u, script(func(r *http.Request) (*http.Response, error) {
			asked = append(asked, strings.TrimSpace(r.Method+" "+r.URL.Path+" "+r.URL.Query().Get("prefix")+" "+r.URL.Query().Get("start-after")))
			if r.Method == http.MethodDelete {
				return respond(http.StatusNoContent, http.NoBody, 0)
			}
			const listing = "<ListBucketResult><Contents><Key>web/archive/a/2</Key></Contents></ListBucketResult>"
			return respond(http.StatusOK, strings.NewReader(listing), len(listing))
		}))
		if err != nil {
			t.Fatal(err)
		}
		_, err = Read(t.Context(), s, "a/1")
		if err := errors.Join(err, Write(t.Context(), s, "a/1", nil), s.Delete(t.Context(), "a/1")); err != nil {
			t.Fatal(err)
		}
		for object, err := range s.List(t.Context(), "a/", "a/1") {
			asked = append(asked, fmt.Sprint(object.Name, " ", err))
		}
		const key = " /bucket/web/archive/a/1"
		if want := []string{"GET" + key, "PUT" + key, "DELETE" + key, "GET /bucket/ web/archive/a/ web/archive/a/1", "a/2 <nil>"}; !slices.Equal(asked, want) {
			t.Errorf("got %q, want %q", asked, want)
		}
	})
}

func TestAStoreThatThrottlesAThirdOfAllRequestsFailsNoCall(t *testing.T) {
	throttleAThird(t, http.StatusServiceUnavailable, "SlowDown")
	throttleAThird(t, http.StatusTooManyRequests, "TooManyRequests")
}

func throttleAThird(t *testing.T, status int, code string) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
			switch n := requests.Add(1); {
			case n > 20 && xxh3.HashString(fmt.Sprint(n))%3 == 0:
				return refuse(status, code)
			case strings.HasSuffix(r.URL.Path, noClaim):
				return refuse(http.StatusNotFound, "NoSuchKey")
			}
			return accept()
		})
		Bind(s, "ours", slog.New(slog.DiscardHandler))
		for i := range 500 {
			if err := putSmall(t.Context(), s); err != nil {
				t.Fatalf("put %d: %v", i, err)
			}
		}
		if requests.Load() > 1700 { // An upload and its proof need 1,500.
			t.Errorf("500 puts made %d requests", requests.Load())
		}
	})
}

func TestARolesKeysAreUsedAndRenewed(t *testing.T) {
	var issued atomic.Int64
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const expired = "2001-01-01T00:00:00Z"
		switch {
		case r.Method == http.MethodPut, strings.HasSuffix(r.URL.Path, "/security-credentials/"):
			fmt.Fprint(w, "name")
		case r.Method == http.MethodPost:
			fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>role%d</AccessKeyId>`+
				`<SecretAccessKey>s</SecretAccessKey><Expiration>%s</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, issued.Add(1), expired)
		default:
			fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "role%d", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`, issued.Add(1), expired)
		}
	}))
	defer issuer.Close()
	token := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(token, []byte("identity"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, env := range map[string]map[string]string{
		"EC2": {"AWS_EC2_METADATA_SERVICE_ENDPOINT": issuer.URL},
		"ECS": {"AWS_CONTAINER_CREDENTIALS_FULL_URI": issuer.URL},
		"EKS": {"AWS_WEB_IDENTITY_TOKEN_FILE": token, "AWS_ENDPOINT_URL_STS": issuer.URL},
	} {
		t.Run(name, func(t *testing.T) {
			for _, variable := range os.Environ() {
				if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
					t.Setenv(name, "")
				}
			}
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", token+".none")
			for name, value := range env {
				t.Setenv(name, value)
			}
			u, _ := url.Parse("s3://bucket?endpoint=http://g0")
			s, err := newS3(u, script(func(r *http.Request) (*http.Response, error) {
				if want := fmt.Sprintf("Credential=role%d/", issued.Load()); !strings.Contains(r.Header.Get("Authorization"), want) {
					t.Errorf("a request is signed with %q, want %s", r.Header.Get("Authorization"), want)
				}
				return accept()
			}))
			for i := 0; i < 2 && err == nil; i++ {
				before := issued.Load()
				if err = putSmall(t.Context(), s); issued.Load() == before {
					t.Error("keys that had expired were not renewed")
				}
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestANodeWithoutKeysIsToldSo(t *testing.T) {
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") && name != "AWS_SHARED_CREDENTIALS_FILE" {
			t.Setenv(name, "")
		}
	}
	u, _ := url.Parse("s3://bucket?endpoint=http://g0")
	s, _ := newS3(u, script(func(*http.Request) (*http.Response, error) { return refuse(http.StatusForbidden, "AccessDenied") }))
	if err := CheckKeys(t.Context(), s); err == nil || !strings.Contains(err.Error(), keysAdvice) {
		t.Errorf("got %v", err)
	}
}
