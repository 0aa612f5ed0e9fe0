//go:build !linux

package main

import (
	"errors"
	"runtime"
)

func inOwnNetwork(func() error) error { return errors.New("network namespaces need Linux") }

func usableCores() int { return runtime.NumCPU() }
