package member

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// The instruction is in force by then, so the operator must not be told that it has failed.
func TestAnInstructionOutlastsASlowAnswer(t *testing.T) {
	t.Parallel()
	address := portstest.Coordinator(t)
	security, securityErr := rpc.NewLedgerSecurity("secret")
	guard, guardErr := rpc.OffsetPort(address, guardPort)
	if err := errors.Join(securityErr, guardErr); err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", guard, security.TLS())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == statusPath {
			time.Sleep(2 * statusTimeout)
			_ = json.NewEncoder(w).Encode(Status{ID: 1, Serving: true})
		}
	}))
	if err := Override(t.Context(), "secret", address, []string{"b", "c"}); err != nil {
		t.Error(err)
	}
}
