package store

// A copy of the store has the cluster's claim too. What it lacks is anything that has been stored since. So a
// coordinator stores a new, empty object, a mark, and a worker saves pages only where it finds that.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// MarkPrefix begins the names of marks.
const MarkPrefix = "mark/"

const (
	// A mark serves all who ask for markFresh, and may be deleted after markLife.
	markFresh, markLife = 2 * time.Second, 10 * time.Minute
	markTimeout         = 15 * time.Second
)

// Marks makes marks in one store. It is safe for concurrent use.
type Marks struct {
	Store Store

	making singleflight.Group
	latest atomic.Pointer[mark]

	// These belong to whoever is making one.
	uploads *hedger
	swept   time.Time
	took    time.Duration // by the last try; the next gets twice that, so no store is too slow
}

type mark struct {
	name   string
	stored time.Time
}

// FirstMark sorts before the marks that are made from a time on, and after the others.
func FirstMark(at time.Time) string { return fmt.Sprintf("%s%016x-", MarkPrefix, at.Unix()) }

// Fresh returns the name of a mark that has just been stored. If ctx ends first, the next call may get that one.
func (m *Marks) Fresh(ctx context.Context) (string, error) {
	if latest := m.latest.Load(); latest != nil && time.Since(latest.stored) < markFresh {
		return latest.name, nil
	}
	select {
	case made := <-m.making.DoChan("", func() (any, error) { return m.make(context.WithoutCancel(ctx)) }):
		return made.Val.(string), made.Err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (m *Marks) make(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, max(markTimeout, 2*m.took))
	defer cancel()
	defer func(began time.Time) { m.took = time.Since(began) }(time.Now())
	writing := ctx
	if m.latest.Load() == nil { // Coordinators that bootstrap wait for it.
		writing = Hurried(ctx)
	}
	name, err := m.write(writing)
	if err != nil {
		return "", err
	}
	m.latest.Store(&mark{name, time.Now()})
	if time.Since(m.swept) > markLife {
		m.swept = time.Now()
		go m.sweep(context.WithoutCancel(ctx))
	}
	return name, nil
}

// write stores a mark under whichever new name answers first. Any name will do, so a mark needs no aliases.
func (m *Marks) write(ctx context.Context) (string, error) {
	if m.uploads == nil {
		m.uploads = newHedger()
	}
	c := contest{settles: func(string, error) bool { return true }}
	for range namesPerObject {
		c.names = append(c.names, FirstMark(time.Now())+rand.Text())
	}
	return race(ctx, m.uploads, c, func(ctx context.Context, name string) (string, error) { return name, Write(ctx, m.Store, name, nil) })
}

// sweep deletes old marks. What it fails to delete is empty, and left to the next sweep.
func (m *Marks) sweep(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	for object, err := range m.Store.List(ctx, MarkPrefix, "") {
		if err != nil || object.Name > FirstMark(time.Now().Add(-markLife)) || m.Store.Delete(ctx, object.Name) != nil {
			return
		}
	}
}

// ErrCopy is the ErrForeign of a store that has the cluster's claim.
var ErrCopy = fmt.Errorf("%w: it is only a copy of the coordinators'", ErrForeign)

// CheckMark fails with ErrCopy if s lacks a mark that has just been made. If only some of a bucket's gateways
// do, it fails once, since what has been stored through them is lost. They are not used until a later mark is found there.
func CheckMark(ctx context.Context, s Store, name string) error {
	var err error
	if bucket, ok := s.(*s3); ok && len(bucket.gateways.all) > 1 && bucket.owner.Load() != nil {
		err = bucket.findMark(ctx, name)
	} else {
		_, err = Read(ctx, s, name)
	}
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: it lacks %s, which a coordinator has just stored", ErrCopy, name)
	}
	return err
}

// findMark asks every gateway, and fails with ErrNotFound if it finds one that lacks a mark and is still in use.
func (s *s3) findMark(ctx context.Context, name string) error {
	var lacks sync.Map // by client
	o := s.owner.Load()
	found, err := askAll(ctx, s.gateways, func(t try) (bool, error) {
		_, err := s.find(t.ctx, t.client, name)
		absent := saysAbsent(err)
		if absent {
			_, err = s.findClaimOrCopy(t.ctx, t.gateway, t.client, o.claim) // Without that it is not used anyway.
		}
		if err == nil {
			lacks.Store(t.client, absent)
		}
		return !absent, err
	})
	if err != nil {
		return fmt.Errorf("get %s: %v", name, err)
	} else if !slices.Contains(found, true) {
		return ErrNotFound
	}
	for _, gw := range s.gateways.all {
		if absent, answered := lacks.Load(gw.direct); answered && !gw.onCopy.Swap(absent.(bool)) && absent.(bool) {
			o.log.Warn("a gateway leads to a copy of this cluster's store, and is not used", "gateway", gw.name())
			err = ErrNotFound
		}
	}
	return err
}
