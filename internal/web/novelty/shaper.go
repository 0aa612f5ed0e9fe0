package novelty

import "bytes"

// A shaper finds the shapes of links, which is all that most of them are asked for, in a fraction of the time that a whole address takes.
type shaper struct {
	// Most of a page's links lie in one of the last two folders that it has linked to. The latest comes first.
	folders [2]folder
	address address
}

type folder struct {
	url   []byte
	shape uint64
}

// shapeOf returns address.shape for a normalised URL.
func (s *shaper) shapeOf(url []byte) uint64 {
	a, latest := &s.address, &s.folders[0]
	a.onlyShape = true
	path, query := url, url[:0]
	if i := bytes.IndexByte(url, '?'); i >= 0 {
		path, query = url[:i], url[i+1:]
	}
	if !latest.has(path) {
		s.folders[0], s.folders[1] = s.folders[1], s.folders[0]
		if !latest.has(path) {
			latest.url = append(latest.url[:0], path[:bytes.LastIndexByte(path, '/')+1]...)
			a.parse(latest.url)
			latest.shape = a.shape
		}
	}
	a.shape = latest.shape
	a.read(path[len(latest.url):])
	if len(query) > 0 {
		a.read(query)
	}
	return a.shape
}

func (f *folder) has(path []byte) bool {
	name, ok := bytes.CutPrefix(path, f.url)
	return ok && bytes.IndexByte(name, '/') < 0
}
