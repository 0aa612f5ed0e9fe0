//go:build !cgo

package fetch

// zcrypto does not build for this system without cgo, which releases do not use. So a handshake that fails is not tried again.

import (
	"context"
	"errors"
)

func needsLegacy(error) bool { return false }

func (d *dialer) secureLegacy(context.Context, *conn, string) error { return errors.ErrUnsupported }

func (d *dialer) secureLegacy13(context.Context, *conn, string) error { return errors.ErrUnsupported }
