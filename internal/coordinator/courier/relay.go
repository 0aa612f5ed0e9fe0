package courier

// The leader may be the one coordinator that has no way to a receiver. So after a request that got no answer,
// a webhook's next one goes by way of another coordinator.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// errNoRelay says nothing about the receiver.
var errNoRelay = errors.New("a coordinator has not passed the request on")

// A relay is an http.RoundTripper that has another coordinator make the request.
type relay struct{ rpc.CourierClient }

func (r relay) RoundTrip(request *http.Request) (*http.Response, error) {
	passed := &rpc.RelayRequest{Method: request.Method, Url: request.URL.String(), Header: map[string]string{}}
	for name := range request.Header {
		passed.Header[name] = request.Header.Get(name)
	}
	if request.Body != nil {
		passed.Body, _ = io.ReadAll(request.Body) // it lies in memory
		request.Body.Close()
	}
	reply, err := r.Relay(request.Context(), passed)
	if err != nil {
		return nil, errNoRelay
	} else if reply.Failure != "" {
		return nil, errors.New(reply.Failure)
	}
	return &http.Response{StatusCode: int(reply.Status), Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(reply.Body)), Request: request}, nil
}

// Service is rpc.CourierServer. It connects only where its dialer may.
type Service struct{ Dialer *fetch.Dialer }

// Relay makes one request for the leader.
func (s Service) Relay(ctx context.Context, passed *rpc.RelayRequest) (*rpc.RelayReply, error) {
	request, err := http.NewRequestWithContext(ctx, passed.Method, passed.Url, bytes.NewReader(passed.Body))
	if err != nil {
		return nil, err
	}
	for name, value := range passed.Header {
		request.Header.Set(name, value)
	}
	client := newClient(s.Dialer)
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	if err != nil {
		return &rpc.RelayReply{Failure: explain(err)}, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // The status alone confirms an event.
	return &rpc.RelayReply{Status: int32(response.StatusCode), Body: body}, nil
}
