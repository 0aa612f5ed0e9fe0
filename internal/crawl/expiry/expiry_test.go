package expiry

import (
	"encoding/base64"
	"strings"
	"testing"
)

const end = 1_800_000_000 // 2027-01-15T08:00:00Z

func signedForms() []string {
	policy := base64.StdEncoding.EncodeToString([]byte(`{"Statement":[{"Resource":"https://a.test/??>>~","Condition":{"DateGreaterThan":{"AWS:EpochTime":1700000000},"DateLessThan":{"AWS:EpochTime": 1800000000}}}]}`))
	claims := base64.RawURLEncoding.EncodeToString([]byte(`{"iat":1700000000,"exp":1800000000}`))
	return []string{
		"/a?Expires=1800000000&Signature=x&Key-Pair-Id=K",
		"/a?Policy=" + strings.NewReplacer("+", "-", "=", "_", "/", "~").Replace(policy) + "&Signature=x",
		"/a?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=300&X-Amz-Date=20270115T075500Z&X-Amz-Signature=x",
		"/a?x-goog-date=20270115T070000Z&x-goog-expires=3600",
		"/a?sv=2022-11-02&st=2027-01-01T00%3A00%3A00Z&se=2027-01-15T08%3A00%3A00Z&sig=x",
		"/a?se=2027-01-15T08:00Z&sig=x",
		"/a?hdnts=st=1700000000~exp=1800000000~acl=/*~hmac=ab",
		"/a?__token__=exp%3D1800000000~hmac%3Dab",
		"/exp=1800000000~acl=%2F*~hmac=ab/a.mp4",
		"/a?md5=x&expires=1800000000",
		"/a?st=x&e=1800000000",
		"/a?exp=1800000000000",
		"/a?temp_url_sig=x&temp_url_expires=1800000000",
		"/a?token=1800000000_ab12cd34",
		"/a?q-sign-time=1700000000;1800000000",
		"/a?ex=6b49d200&hm=x",
		"/a?jwt=eyJhbGciOiJIUzI1NiJ9." + claims + ".x",
	}
}

func TestEachFormOfExpiryIsRead(t *testing.T) {
	for _, form := range signedForms() {
		if got, ok := Of([]byte("https://a.test" + form)); !ok || got.Unix() != end {
			t.Errorf("%s expires at %v (%t)", form, got.UTC(), ok)
		}
	}
}

func TestOtherNumbersAreNoExpiry(t *testing.T) {
	for _, form := range []string{"/", "/expires/1800000000", "/?id=1800000000", "/?e=12", "/?exp=9999999999", "/?X-Amz-Expires=300", "/?se=search", "/?expires=", "/?v=regexp=1800000000", "/?policy=privacy"} {
		if got, ok := Of([]byte("https://a.test" + form)); ok {
			t.Errorf("%s expires at %v", form, got)
		}
	}
}

func FuzzOf(f *testing.F) {
	for _, form := range signedForms() {
		f.Add(form)
	}
	f.Fuzz(func(t *testing.T, form string) {
		if got, ok := Of([]byte("https://a.test" + form)); ok && got.Unix() < earliest {
			t.Errorf("it expires at %v", got)
		}
	})
}
