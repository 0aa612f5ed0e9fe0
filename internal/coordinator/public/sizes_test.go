package public

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// Sizes has paths with a place for a width, and for something that tells pictures apart.
func Sizes() []string {
	return strings.Fields(`/media/NAME.png/v1/fill/w_SIZE,h_400,q_80/NAME.png /upload/c_fill,w_SIZE/v1/NAME.jpg /NAME-SIZEx400.jpg /NAME_SIZEx.jpg?v=3 /NAME-SIZEw.webp
		/thumb/NAME.jpg/SIZEpx-NAME.jpg /p/NAME=wSIZE-h400-c /q/NAME=sSIZE /unsafe/SIZEx0/NAME.jpg /t/p/wSIZE/NAME.jpg /max/SIZE/NAME.jpg /v2/resize:fit:SIZE/NAME.jpg
		/cdn-cgi/image/width=SIZE,quality=75/NAME.jpg /iiif/NAME/full/SIZE,/0/default.jpg /a/NAME.jpg?w=SIZE /b/NAME.jpg?width=SIZE&height=400&dpr=2 /image?h=SIZE&id=NAME&w=SIZE
		/_next/image?url=%2FNAME.jpg&w=SIZE&q=75 /c/NAME.jpg?format=SIZEw /d/NAME.jpg?resize=SIZE%2C400 /e/NAME.jpg?tr=w-SIZE,h-400 /get?file=SIZEpx-NAME.jpg /f/NAME.jpg?size=SIZE`)
}

func nameOf(path string) string {
	return pictureOf(index.PageOf("http://a.test"+path), bareNumber{}).name()
}

func TestAPictureHasOneNameInAllSizesAndNoOtherPicturesName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, form := range Sizes() {
		for _, names := range [][2]string{{"cat", "dog"}, {"AbC", "abc"}, {"1280", "1920"}, {"x100", "x200"}, {"car-w123", "car-w124"}, {"plate_1", "plate_2"}} {
			with := func(name string) string {
				return strings.NewReplacer("NAME", name, "SIZE", []string{"320", "640", "1280", "2560"}[random.IntN(4)]).Replace(form)
			}
			inFolder := strings.Contains(form, "NAME/") && strings.ContainsAny(names[0], "xw") // There, /w123/ is how some services write a width.
			if a, b, other := with(names[0]), with(names[0]), with(names[1]); nameOf(a) != nameOf(b) || nameOf(a) == nameOf(other) && !inFolder && !strings.Contains(form, "NAME.jpg/") && !strings.Contains(form, "NAME.png/") {
				t.Errorf("%s, %s and %s are named %s, %s and %s", a, b, other, nameOf(a), nameOf(b), nameOf(other))
			}
		}
	}
	for a, b := range map[string]string{
		"/iiif/a/0,0,512,512/512,/0/default.jpg": "/iiif/a/512,0,512,512/512,/0/default.jpg", "/tiles/12/2048/1360.png": "/tiles/12/2048/1361.png",
		"/2026/a.jpg": "/2027/a.jpg", "/a.jpg?page=100": "/a.jpg?page=200", "/board-3x4.png": "/board-3x5.png", "/a?w=cat": "/a?w=dog", "/a?q=10": "/a?q=11&x=1",
	} {
		if nameOf(a) == nameOf(b) {
			t.Errorf("%s and %s are taken for one picture", a, b)
		}
	}
}

func FuzzPicture(f *testing.F) {
	for _, form := range Sizes() {
		f.Add(strings.ReplaceAll(form, "SIZE", "640"))
	}
	f.Fuzz(func(t *testing.T, path string) {
		page := index.PageOf("http://a.test/" + path)
		for _, tried := range append(pictureOf(page, bareNumber{}).bareNumbers(), bareNumber{}) {
			pictureOf(index.PageOf("http://a.test/"+path[len(path)/2:]), tried).sides() // A saved URL need not have the same parts.
			for _, each := range pictureOf(page, tried).parts {
				if each.hasSize && (!strings.HasPrefix(each.text, each.head) || !isDigit(each.text[len(each.head)])) {
					t.Errorf("no number follows the head of %+v", each)
				}
			}
		}
	})
}

func FuzzChoices(f *testing.F) {
	f.Add(`<base href="/a/"><img src=b.png srcset="c.png 1x,d.png 2x, /w_1,h_2/e.png 300w">`)
	f.Fuzz(func(t *testing.T, page string) {
		wanted := index.PageOf("http://a.test/a/b.png")
		if choices := choicesIn([]byte(page), "http://a.test/", wanted); len(choices) > 0 && !choices[wanted] {
			t.Errorf("%q gives %v", page, choices)
		}
	})
}
