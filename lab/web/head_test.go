package web

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
)

// A body would be taken for the start of the second response.
func TestAHeadGetsAHeaderAloneAndIsLoggedAsOne(t *testing.T) {
	r, g := newRig(t), Site{Name: "a"}.Graph()
	conn, err := net.Dial("tcp", r.server.Address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	in := bufio.NewReader(conn)
	for _, method := range []string{http.MethodHead, http.MethodGet} {
		fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n\r\n", method, appendPath(nil, Seed), g.domain)
		response, err := http.ReadResponse(in, &http.Request{Method: method})
		if err != nil || response.StatusCode != http.StatusOK || response.ContentLength <= 0 {
			t.Fatalf("%s: %v, %v", method, response, err)
		}
	}
	if log := r.log(2).Requests; !log[0].Head || log[1].Head {
		t.Errorf("the log has %+v", log)
	}
}
