// Package wire holds the messages that nodes store and send to each other.
// The .proto files are the source; scripts/generate.sh makes the Go code.
package wire

// Format must rise with any change, to a message or to what is stored, that an older
// node would get wrong. Nodes that differ in it cannot connect, and a coordinator
// refuses a directory that has seen a higher one. What a lower one stored must stay readable.
const Format = 15

// CellsPerWorker is how many suspects a worker tries at once. It is small, since cells come on top of its slots and memory.
const CellsPerWorker = 4
