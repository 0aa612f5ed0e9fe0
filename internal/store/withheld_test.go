package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"
)

func TestOnlyARefusalOfAnObjectIsWithheldAndOnlyItsStateIsCold(t *testing.T) {
	for _, c := range []struct {
		status         int
		code           string
		withheld, cold bool
	}{
		{403, "InvalidObjectState", true, true}, {403, "AccessDenied", true, false}, {400, "KMS.DisabledException", true, false},
		{404, "NoSuchKey", false, false}, {403, "InvalidAccessKeyId", false, false}, {500, "InternalError", false, false},
	} {
		s, _ := scripted(t, func(*http.Request) (*http.Response, error) { return refuse(c.status, c.code) })
		if _, err := Read(Hurried(t.Context()), s, "a"); IsWithheld(err) != c.withheld || ColdObject(err) == "a" != c.cold {
			t.Errorf("%s gives %v", c.code, err)
		}
	}
}

func TestUploadsHaveAChecksum(t *testing.T) {
	for _, size := range []int{0, 1, maxHedgedBytes + 1} {
		data := make([]byte, size)
		sum := sha256.Sum256(data)
		s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
			if got := r.Header.Get("x-amz-checksum-sha256"); got != base64.StdEncoding.EncodeToString(sum[:]) {
				t.Errorf("%d bytes have the checksum %q", size, got)
			}
			return accept()
		})
		if err := s.Put(t.Context(), "a", bytes.NewReader(data), int64(size)); err != nil {
			t.Error(err)
		}
	}
}
