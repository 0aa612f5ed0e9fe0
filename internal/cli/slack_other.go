//go:build !linux

package cli

func raiseTimerSlack() {}
