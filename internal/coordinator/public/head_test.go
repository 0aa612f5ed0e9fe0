package public

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAHeadFitsIntoAProxysBufferAndKeepsWhatItCan(t *testing.T) {
	link := "<http://a.test/" + strings.Repeat("%E0%B8%9C", 112) + ">; rel="
	for _, proxied := range []bool{false, true} {
		in, w := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder()
		if proxied {
			in.Header.Set("X-Forwarded-For", "192.0.2.1")
		}
		r := newReply(w, in)
		r.Header().Set("Link", link+"original, "+link+"timegate, "+link+"timemap, "+link+"memento")
		copyFields(r.Header(), http.Header{"Content-Security-Policy": {strings.Repeat("a", 5000)}, "X-Pages": {"3"}}, false)
		r.WriteHeader(http.StatusOK)
		var head strings.Builder
		_ = w.Result().Header.Write(&head)
		if got := head.String(); len(got) < 4000 != proxied || !strings.Contains(got, "rel=original") || !strings.Contains(got, "X-Pages: 3") {
			t.Errorf("proxied is %t, and the head has %d bytes: %.200s", proxied, len(got), got)
		}
	}
}
