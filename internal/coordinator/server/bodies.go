package server

// This file bounds the memory that JSON bodies take, for each tenant and for all together.
// Small ones need no more than the limiter's bound on calls.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	smallBodyBytes = 32 << 10

	// Each tenant has room for one large body, whatever others do. All share the room for so many more.
	spareBodies = 128
	// Decoding takes about twenty times a body's size, so it is done for so many at once, and one of each tenant.
	maxDecoding = 4

	// leastBodyRate, in bytes a second, gives a large body more time than clientTimeout.
	leastBodyRate = 8 << 10

	// Only lists of strings can be long. The largest body has no room for more seeds than maxStrings.
	maxStrings     = maxBodyBytes / len(`"http:a",`)
	maxOtherValues = 1000
)

func bodyTimeout(r *http.Request) time.Duration {
	return clientTimeout + time.Duration(bodyBytes(r))*time.Second/leastBodyRate
}

// receive reads a large body into memory, and waits for its turn to be decoded. Unless it fails, the
// caller must call decoded once that is over, which it may do twice, and free once the call is.
func (s *Server) receive(r *http.Request, tenant string) (decoded, free func(), err error) {
	free, err = s.roomForBody(r.Context(), tenant)
	if err != nil {
		return nil, nil, err
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBodyBytes+1)) // Huma refuses one that is too long.
	if err != nil {
		free()
		return nil, nil, invalid("body", "it broke off, or took over %v to arrive", bodyTimeout(r).Round(time.Second))
	}
	r.Body = io.NopCloser(bytes.NewReader(body))

	turn := s.limiters.of(tenant, decodings)
	if err := turn.enter(r.Context()); err != nil {
		free()
		return nil, nil, err
	}
	s.decoding <- struct{}{} // Those that are ahead wait for nothing but the CPU.
	return sync.OnceFunc(func() { <-s.decoding; turn.leave() }), free, nil
}

func (s *Server) roomForBody(ctx context.Context, tenant string) (free func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	own := s.limiters.of(tenant, largeBodies)
	select {
	case own.running <- struct{}{}:
		return own.leave, nil
	case s.spareBodies <- struct{}{}:
		return func() { <-s.spareBodies }, nil
	case <-ctx.Done():
		return nil, errTooManyCalls
	}
}

// checkShape keeps a body from costing far more than its size: Huma makes an error for each
// wrong value, and for each key that it does not know. Decoding finds what is malformed.
func checkShape(data []byte) error {
	texts, others, inScalar := 0, 0, false
	for i := 0; i < len(data); i++ {
		wasInScalar := inScalar
		inScalar = false
		switch data[i] {
		case '"':
			texts++
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
		case '{', '[', ':':
			others++
		case '}', ']', ',', ' ', '\t', '\r', '\n':
		default:
			if inScalar = true; !wasInScalar {
				others++
			}
		}
	}
	if texts > maxStrings || others > maxOtherValues {
		return errors.New("it has too many values for any call")
	}
	return nil
}
