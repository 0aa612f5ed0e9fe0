package httpapi

// This file bounds the memory that JSON bodies take, for each tenant and for all together.
// Small ones need no more than the limiter's bound on calls.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	SmallBodyBytes = 32 << 10

	// Each tenant has room for one large body, whatever others do. All share the room for so many more.
	spareBodies = 128
	// Decoding takes about twenty times a body's size, so it is done for so many at once, and one of each tenant.
	maxDecoding = 4

	// leastBodyRate, in bytes a second, gives a large body more time than ClientTimeout.
	leastBodyRate = 8 << 10

	// Only lists of strings can be long. The largest body has no room for more seeds than maxStrings.
	maxStrings     = MaxBodyBytes / len(`"http:a",`)
	maxOtherValues = 1000
)

func bodyTimeout(r *http.Request) time.Duration {
	return ClientTimeout + time.Duration(bodyBytes(r))*time.Second/leastBodyRate
}

// receive reads a large body into memory, and waits for its turn to be decoded. Unless it fails, the
// caller must call decoded once that is over, which it may do twice, and free once the call is.
func (router *Router) receive(r *http.Request, tenant string) (decoded, free func(), err error) {
	free, err = router.roomForBody(r.Context(), tenant)
	if err != nil {
		return nil, nil, err
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, MaxBodyBytes+1)) // Huma refuses one that is too long.
	if err != nil {
		free()
		return nil, nil, Invalid("body", "it broke off, or took over %v to arrive", bodyTimeout(r).Round(time.Second))
	}
	r.Body = io.NopCloser(bytes.NewReader(body))

	turn := router.cfg.Limiters.of(tenant, decodings)
	if err := turn.enter(r.Context()); err != nil {
		free()
		return nil, nil, err
	}
	router.decoding <- struct{}{} // Those that are ahead wait for nothing but the CPU.
	return sync.OnceFunc(func() { <-router.decoding; turn.leave() }), free, nil
}

func (router *Router) roomForBody(ctx context.Context, tenant string) (free func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	own := router.cfg.Limiters.of(tenant, largeBodies)
	select {
	case own.running <- struct{}{}:
		return own.leave, nil
	case router.spareBodies <- struct{}{}:
		return func() { <-router.spareBodies }, nil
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

// unmarshalAsValidated decodes a body so that a handler gets exactly what was
// validated. Huma validates a generic decoding, and then decodes the bytes again
// into a struct, where encoding/json merges repeated keys and ignores their case.
// {"weight": 1, "Weight": -1} would pass as 1, and arrive as -1.
func unmarshalAsValidated(data []byte, v any) error {
	if err := checkShape(data); err != nil {
		return err
	}
	if generic, ok := v.(*any); ok {
		if err := json.Unmarshal(data, generic); err != nil {
			return err
		}
		return checkKeys(*generic)
	}
	var generic any
	if err := json.Unmarshal(data, &generic); err != nil {
		return err
	}
	plain, err := json.Marshal(generic)
	if err != nil {
		return err
	}
	return json.Unmarshal(plain, v)
}

// checkKeys refuses keys that could be mistaken for ours, which are all in lower-case ASCII.
func checkKeys(value any) error {
	object, _ := value.(map[string]any)
	for key, member := range object {
		if strings.ContainsFunc(key, func(r rune) bool { return r > '~' || 'A' <= r && r <= 'Z' }) {
			return fmt.Errorf("unexpected property %.100q", key)
		}
		if key == "headers" || key == "session" {
			continue // Its keys are not ours, and no schema has vouched for it.
		}
		if err := checkKeys(member); err != nil {
			return err
		}
	}
	return nil
}
