package standby

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func piece(number, size int) *wire.LogPiece {
	data := bytes.Repeat([]byte{byte(number)}, size)
	return &wire.LogPiece{Ref: pack.NewWriter(fmt.Sprint("data/", number)).Section(data), Data: data}
}

func keep(c *Copies, crawl string, token int64, pieces ...*wire.LogPiece) *wire.CopyReply {
	return c.Keep(&wire.CopyRequest{Crawl: crawl, Token: token, Pieces: pieces})
}

func TestOnlyBytesThatTheHeadNamesAreTakenFromACopy(t *testing.T) {
	var c Copies
	c.SetLimit(1 << 20)
	sound, spoilt, uncommitted, missed := piece(1, 100), piece(2, 100), piece(3, 100), piece(4, 100)
	spoilt.Data[7]++
	keep(&c, "a", 2, sound, spoilt, uncommitted)
	if !keep(&c, "a", 1, missed).Refused {
		t.Error("an earlier holder has replaced the copy")
	}
	taken := c.Read("a", []*wire.Ref{sound.Ref, spoilt.Ref, missed.Ref})
	if len(taken) != 1 || !bytes.Equal(taken.At(sound.Ref.Object, 0, 100), sound.Data) || taken.At(sound.Ref.Object, 0, 99) != nil {
		t.Errorf("took %v", taken)
	}
}

func TestALargeLogDisplacesNoSmallerOneAndForgottenOnesGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Copies
		c.SetLimit(10_000)
		small := piece(1, 3000)
		keep(&c, "small", 1, small)
		if !keep(&c, "large", 1, piece(2, 8000)).Refused || keep(&c, "medium", 1, piece(3, 5000)).Refused || keep(&c, "tiny", 1, piece(4, 2000)).Refused {
			t.Error("the wrong copy was refused")
		}
		if c.Size() > 10_000 || len(c.Read("small", []*wire.Ref{small.Ref})) != 1 {
			t.Errorf("the small copy is lost, among %d bytes", c.Size())
		}
		time.Sleep(copyLifetime + time.Second)
		if c.SetLimit(10_000); c.Size() != 0 {
			t.Errorf("%d bytes have outlived their holders", c.Size())
		}
	})
}

type receiver struct {
	rpc.UnimplementedLenderServer
	Copies
	received atomic.Int64
}

func (r *receiver) Copy(_ context.Context, request *wire.CopyRequest) (*wire.CopyReply, error) {
	for _, p := range request.Pieces {
		r.received.Add(int64(len(p.Data)))
	}
	return r.Keep(request), nil
}

func TestEachPieceIsSentOnceUnlessTheStandbyHasLostIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, r := rpctest.New(), &receiver{}
		defer net.Close()
		r.SetLimit(1 << 20)
		rpc.RegisterLenderServer(net.Listen("standby:1"), r)
		var own Copies
		own.SetLimit(1 << 20)
		s := NewSender("a", 1, &own, net.From("holder"), func() {})
		go s.Run(t.Context())

		checkpoint, changes := piece(1, 1000), piece(2, 10)
		s.Logged([]*wire.LogPiece{checkpoint})
		s.SetStandby("standby:1")
		time.Sleep(time.Second)
		s.Logged([]*wire.LogPiece{{Ref: checkpoint.Ref}, changes})
		s.Send()
		for range 5 {
			time.Sleep(copyLifetime / 2)
			r.SetLimit(1 << 20)
			own.SetLimit(1 << 20)
		}
		log := []*wire.Ref{checkpoint.Ref, changes.Ref}
		if n := len(r.Read("a", log)); n != 2 || r.received.Load() != 1010 || !s.Settled() {
			t.Errorf("the standby has %d pieces, for %d bytes", n, r.received.Load())
		}
		keep(&r.Copies, "a", 1)
		time.Sleep(refreshEvery + time.Second)
		if n := len(r.Read("a", log)); n != 2 {
			t.Errorf("the standby has got %d pieces back", n)
		}
	})
}
