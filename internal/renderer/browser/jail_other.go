//go:build !linux

package browser

import (
	"errors"
	"os"
	"time"
)

type jail struct{ fromBrowser, toBrowser *os.File }

const allNamespaces = 0

func startJail(uintptr, string, []string, int64) (*jail, error) {
	return nil, errors.New("that needs Linux's namespaces")
}

func (*jail) verify() error                 { return errors.ErrUnsupported }
func (*jail) usage() (time.Duration, int64) { return 0, 0 }
func (*jail) busy() bool                    { return false }
func (*jail) lastWords() string             { return "" }
func (*jail) kill()                         {}
func (*jail) close()                        {}
