//go:build !linux

package link

import (
	"errors"
	"time"
)

// Delay needs Linux.
func Delay(time.Duration) (stop func(), err error) { return nil, errors.ErrUnsupported }
