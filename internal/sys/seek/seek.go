// Package seek finds words in long texts, such as scripts.
//
// bytes.Index stops at each byte that is like the word's first, which for "iiif.io" is every twentieth of a script.
// Whoever knows the word also knows a rarer byte of it.
package seek

import "bytes"

// Index is bytes.Index for the word head+tail, which is sought by the first byte of its tail.
func Index(text []byte, head, tail string) int {
	for at := len(head); at <= len(text); at++ {
		skip := bytes.Index(text[at:], []byte(tail))
		if skip < 0 {
			break
		}
		if at += skip; string(text[at-len(head):at]) == head {
			return at - len(head)
		}
	}
	return -1
}

// Contains reports whether Index finds the word.
func Contains(text []byte, head, tail string) bool { return Index(text, head, tail) >= 0 }
