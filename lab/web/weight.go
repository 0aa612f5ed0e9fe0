package web

import (
	"cmp"
	"time"
)

// A site with RealWeight has pages of real weight. The numbers follow the Web Almanac's median page of 2024.
const (
	ownPictures = 36 // twelve in three widths
	sharedFiles = 42 // the styles, scripts, fonts and icons of every page
	meanFileKB  = 37

	filesPerPage = 128 // numbers that are set aside for the files of each page
	filesQuicker = 5   // a server makes a page, and only reads a file
)

// IsPage reports whether politeness counts r as a page.
func (r Ref) IsPage() bool { return r.Class() != Image && r.Class() != Style && r.Class() != Robots }

// appendFiles appends those that a page of real weight introduces. A front page introduces the shared ones.
func (g *Graph) appendFiles(to []Ref, host int, page int64) []Ref {
	if g.RealWeight == 0 {
		return to
	}
	for i := range int64(ownPictures) {
		to = append(to, NewRef(Image, host, page*filesPerPage+i))
	}
	if page == 0 {
		to = appendSharedFiles(to, host)
	}
	return to
}

func appendSharedFiles(to []Ref, host int) []Ref {
	for i := range int64(sharedFiles) {
		to = append(to, NewRef(Image, host, ownPictures+i))
	}
	return to
}

// pageOf returns the number of the page that a URL belongs to.
func (g *Graph) pageOf(r Ref) int64 {
	if g.RealWeight > 0 && r.Class() == Image {
		return r.Number() / filesPerPage
	}
	return r.Number()
}

// FilesPerPage is how many files of its own host a page brings, on average.
func (s Site) FilesPerPage() float64 {
	switch {
	case s.RealWeight > 0:
		return ownPictures
	case s.Images > 0:
		return 1 / float64(s.Images)
	}
	return 0
}

// LatencyOf is Latency for one class of URL.
func (s Site) LatencyOf(c Class, age time.Duration) time.Duration {
	if s.RealWeight > 0 && (c == Image || c == Robots) {
		return s.Latency(age) / filesQuicker
	}
	return s.Latency(age)
}

func (s Site) fileBytes() int {
	if s.RealWeight > 0 {
		return cmp.Or(s.FileKB, meanFileKB) * 1000
	}
	return 4000
}
