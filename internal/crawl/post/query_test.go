package post

import "testing"

// The queries are those of cdxj-indexer.
func TestAQueryIsWrittenAsInPython(t *testing.T) {
	for _, c := range [][3]string{
		{"application/json", `{"a":0.00005,"b":1e-7,"c":0.0001,"d":1234567.50,"e":"0.00005"}`, "a=5e-05&b=1e-07&c=0.0001&d=1234567.5&e=0.00005"},
		{"application/json-patch+json", `{"page":2}`, "page=2"},
		{"multipart/mixed; boundary=x", "--x\r\nContent-Disposition: form-data; name=q\r\n\r\n1\r\n--x--\r\n", "q=1"},
	} {
		if got := Query(c[0], c[1]); got != c[2] {
			t.Errorf("%s as %s gives %s", c[1], c[0], got)
		}
	}
}

func TestAnEarlierQueryIsWhatFormat8Has(t *testing.T) {
	fraction, patch := EarlierQuery("application/json", `{"step":0.00005}`), EarlierQuery("application/json-patch+json", `{"page":2}`)
	if fraction != "step=0.00005" || patch != "__wb_post_data=eyJwYWdlIjoyfQ==" {
		t.Errorf("got %s and %s", fraction, patch)
	}
}
