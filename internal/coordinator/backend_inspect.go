package coordinator

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

// inspector reaches the worker of this name, under its latest lease.
func (b backend) inspector(worker string) (rpc.InspectorClient, error) {
	var latest *wire.LeaseRecord
	leases, _ := b.ledger.Leases()
	for _, record := range leases {
		if record.Lease.Name == worker && record.Serial >= latest.GetSerial() {
			latest = record
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("worker %w", api.ErrNotFound)
	}
	return rpc.NewInspectorClient(b.parts.Network.Conn(latest.Lease.Address)), nil
}

func (b backend) ProfileWorker(ctx context.Context, worker string, query api.ProfileQuery) ([]byte, error) {
	inspector, err := b.inspector(worker)
	if err != nil {
		return nil, err
	}
	reply, err := inspector.Profile(ctx, &wire.ProfileRequest{Name: query.Name, DurationNs: int64(query.Duration), Debug: int32(query.Debug)})
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
		return reply.Data, nil
	case codes.NotFound:
		return nil, fmt.Errorf("%w: %s", api.ErrNotFound, s.Message())
	case codes.FailedPrecondition:
		return nil, fmt.Errorf("%w: %s", api.ErrConflict, s.Message())
	default:
		return nil, fmt.Errorf("%w: the worker did not answer: %s", api.ErrUnavailable, s.Message())
	}
}
