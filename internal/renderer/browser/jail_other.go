//go:build !linux

package browser

import (
	"errors"
	"os"
)

type jail struct{ fromBrowser, toBrowser *os.File }

const allNamespaces = 0

// DivideCgroup needs Linux.
func DivideCgroup() (folder string, err error) { return "", errors.ErrUnsupported }

func startJail(uintptr, Config, []string) (*jail, error) {
	return nil, errors.New("that needs Linux's namespaces")
}

func (*jail) verify() error        { return errors.ErrUnsupported }
func (*jail) usage() usage         { return usage{} }
func (*jail) hasManyThreads() bool { return false }
func (*jail) busy() bool           { return false }
func (*jail) lastWords() string    { return "" }
func (*jail) freeze(bool)          {}
func (*jail) kill()                {}
func (*jail) close()               {}
