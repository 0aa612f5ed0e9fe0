package worker

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

const forwardTimeout = 10 * time.Second

var errNoShard = errors.New("the shard takes no links here now")

// forward sends a parcel until the shard that it is for has committed it.
func (h *holding) forward(ctx context.Context, p *partition.Partition, parcel *wire.Parcel) {
	err := persist(ctx, nil, func() error {
		shards := h.tenure.shards.Load()
		if shards == nil || (*shards)[parcel.Shard] == "" {
			return errNoShard
		}
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		_, err := rpc.NewLenderClient(h.tenure.network.Conn((*shards)[parcel.Shard])).Forward(ctx, parcel)
		return err
	})
	if err == nil {
		p.Forwarded(parcel)
	}
}

func (l lender) Forward(ctx context.Context, parcel *wire.Parcel) (*wire.ParcelReply, error) {
	t := l.w.tenure.Load()
	if t == nil {
		return nil, errNoShard
	}
	for _, h := range t.allHoldings() {
		p := h.partition.Load()
		if p == nil {
			continue
		}
		if name, _ := p.Shard(); name == "" || name != parcel.Shard {
			continue
		}
		if committed := p.Receive(parcel); committed != nil {
			select {
			case <-committed:
				return &wire.ParcelReply{}, nil
			case <-h.flow.ctx.Done():
			case <-ctx.Done():
			}
		}
	}
	return nil, errNoShard
}
