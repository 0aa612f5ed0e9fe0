package rpc

import "time"

// NewQuietReply is the answer of a coordinator or a juror that has been quiet for so long about each lease.
func NewQuietReply(quiet []time.Duration) *QuietReply {
	reply := &QuietReply{NowNs: time.Now().UnixNano()}
	for _, d := range quiet {
		reply.QuietNs = append(reply.QuietNs, int64(d))
	}
	return reply
}

// Durations returns what NewQuietReply was given, or nil if there is no reply.
func (r *QuietReply) Durations() (quiet []time.Duration) {
	for _, ns := range r.GetQuietNs() {
		quiet = append(quiet, time.Duration(ns))
	}
	return quiet
}
