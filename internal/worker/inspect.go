package worker

import (
	"bytes"
	"context"
	"runtime"
	"runtime/pprof"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/wire"
)

// inspector answers the questions of people. It costs nothing until one is asked.
type inspector struct{ w *Worker }

func (inspector) Profile(ctx context.Context, request *wire.ProfileRequest) (*wire.ProfileReply, error) {
	var data bytes.Buffer
	if request.Name == "profile" {
		if err := pprof.StartCPUProfile(&data); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		sleep(ctx, time.Duration(request.DurationNs))
		pprof.StopCPUProfile()
		return &wire.ProfileReply{Data: data.Bytes()}, nil
	}
	profile := pprof.Lookup(request.Name)
	if profile == nil {
		return nil, status.Error(codes.NotFound, "the profiles are profile (of the CPU), heap, allocs and goroutine")
	}
	if request.Name == "heap" {
		runtime.GC() // the profile is as of the last collection, which may be minutes old
	}
	err := profile.WriteTo(&data, int(request.Debug))
	return &wire.ProfileReply{Data: data.Bytes()}, err
}
