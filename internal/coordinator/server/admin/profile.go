package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const maxProfileSeconds = 600

// profileWorker is /debug/pprof for workers, which have no HTTP port.
func (s *Service) profileWorker(w http.ResponseWriter, r *http.Request) {
	seconds, err := strconv.Atoi(cmp.Or(r.FormValue("seconds"), "30"))
	if err != nil || seconds < 1 || seconds > maxProfileSeconds {
		httpapi.WriteProblem(w, s.cfg.Problems.For(r.Pattern, httpapi.Invalid("query.seconds", "expected 1 to %d", maxProfileSeconds)))
		return
	}
	debug, _ := strconv.Atoi(r.FormValue("debug"))
	duration := time.Duration(seconds) * time.Second
	ctx, cancel := context.WithTimeout(r.Context(), duration+httpapi.CallTimeout)
	defer cancel()
	data, err := s.fetchProfile(ctx, r.PathValue("name"), &wire.ProfileRequest{Name: r.PathValue("profile"), DurationNs: int64(duration), Debug: int32(debug)})
	if err != nil {
		httpapi.WriteProblem(w, s.cfg.Problems.For(r.Pattern, err))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(data) // it fails only if the client has gone
}

// fetchProfile asks the worker of this name, under its latest lease.
func (s *Service) fetchProfile(ctx context.Context, worker string, request *wire.ProfileRequest) ([]byte, error) {
	var latest *wire.LeaseRecord
	leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases)
	for _, record := range leases {
		if record.Lease.Name == worker && record.Serial >= latest.GetSerial() {
			latest = record
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("worker %w", ledger.ErrNotFound)
	}
	reply, err := rpc.NewInspectorClient(s.cfg.Network.Conn(latest.Lease.Address)).Profile(ctx, request)
	switch answer := status.Convert(err); answer.Code() {
	case codes.OK:
		return reply.Data, nil
	case codes.NotFound:
		return nil, fmt.Errorf("%w: %s", ledger.ErrNotFound, answer.Message())
	case codes.FailedPrecondition:
		return nil, fmt.Errorf("%w: %s", ledger.ErrConflict, answer.Message())
	default:
		return nil, fmt.Errorf("%w: the worker did not answer: %s", httpapi.ErrUnavailable, answer.Message())
	}
}
