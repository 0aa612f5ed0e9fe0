package browser

import "slices"

// FramedLinks says in which frames of other origins a page shows each link. Such a frame may be a third party's.
type FramedLinks map[string][]string

// maxFramesOfLink bounds the frames that are noted for one link.
const maxFramesOfLink = 4

// note keeps a nil list for a link that the page itself has.
func (f *FramedLinks) note(url, document string, isForeign bool) {
	if *f == nil {
		*f = FramedLinks{}
	}
	switch frames, isKnown := (*f)[url]; {
	case !isForeign:
		(*f)[url] = nil
	case !isKnown, frames != nil && len(frames) < maxFramesOfLink && frames[len(frames)-1] != document:
		(*f)[url] = append(frames, document)
	}
}

// IsOwn reports whether the page itself has a link, or one of the frames that isOwn accepts.
func (f FramedLinks) IsOwn(url string, isOwn func(frame string) bool) bool {
	return f[url] == nil || slices.ContainsFunc(f[url], isOwn)
}
