// Package wire holds the messages that nodes store and send to each other.
// The .proto files are the source; scripts/generate.sh makes the Go code.
package wire
