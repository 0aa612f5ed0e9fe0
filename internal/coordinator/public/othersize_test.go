package public_test

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
)

const isPicture = "200 OK\r\nContent-Type: image/png"

// asViewer returns what asks for a path of a.test as the viewer does.
func asViewer(t *testing.T, p string) func(status int, path string, headers ...string) answer {
	host, captures := public.ViewersPlace("City Library", "art")
	return func(status int, path string, headers ...string) answer {
		t.Helper()
		return get(t, status, p[:strings.Index(p, "/City")]+captures+"20200101000000id_/http://a.test"+path, append(headers, "Host", host)...)
	}
}

func TestAPagesPictureIsAnsweredInTheNearestSavedSize(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	path := func(form, name, size string) string {
		return strings.NewReplacer("NAME", name, "SIZE", size).Replace(form)
	}
	var records [][5]string
	for _, form := range public.Sizes() {
		for _, name := range []string{"ant", "Cat", "dog"} {
			for size, day := range map[string]string{"320": "01-01", "1280": "01-01", "1900": "09-01"} {
				records = append(records, [5]string{"response", "http://a.test" + path(form, name, size), day, isPicture, name + size})
			}
		}
	}
	l.imported("art", append(records,
		[5]string{"response", "http://a.test/logo.png", "01-01", isPicture, "the logo"},
		[5]string{"response", "http://a.test/data?w=100", "01-01", "200 OK", "no picture"})...)
	viewer := asViewer(t, p)
	for _, form := range public.Sizes() {
		viewer(200, path(form, "Cat", "1920")).says("Cat1280", 1)
		viewer(200, path(form, "Cat", "400")).says("Cat320", 1)
		viewer(404, path(form, "cat", "1920"))
		viewer(404, path(form, "cow", "1920"))
		viewer(404, path(form, "Cat", "1920"), "Accept", "text/html")
		get(t, 404, p+"/20200101000000id_/http://a.test"+path(form, "Cat", "1920"))
	}
	for _, sized := range []string{"/logo@2x.png", "/logo-300x200.png", "/logo.png?w=300&dpr=1.5"} {
		viewer(200, sized).says("the logo", 1)
	}
	viewer(404, "/data?w=200")

	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/a/Cat.jpg?w=320"}))
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/a/dog.jpg?w=1920"}))
	viewer(451, "/a/Cat.jpg?w=1920")
	viewer(451, "/a/dog.jpg?w=1920")
	viewer(200, "/a/ant.jpg?w=1920")
}

func TestABareNumberIsASizeOnlyIfEachSavedPictureBearsThatOut(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	var records [][5]string
	for path, width := range map[string]int{
		"/300/a.png": 300, "/600/a.png": 600, "/b-1280.png": 1, "/show?id=799": 800, "/show?id=800": 800, "/2019/c.png": 600,
		"/1280/800/d.png": 1, "/e_1280_800.png": 1, "/f/1280/123.png": 1,
	} {
		var file bytes.Buffer
		must(0, png.Encode(&file, image.NewGray(image.Rect(0, 0, width, 1))))
		records = append(records, [5]string{"response", "http://a.test" + path, "01-01", isPicture, fmt.Sprint(&file, path)})
	}
	l.imported("art", records...)
	viewer := asViewer(t, p)
	viewer(200, "/500/a.png").says("/600/a.png", 1)
	viewer(200, "/b-1920.png").says("/b-1280.png", 1)
	viewer(200, "/1920/1080/d.png").says("/1280/800/d.png", 1)
	viewer(200, "/e_1920_1080.png").says("/e_1280_800.png", 1)
	viewer(404, "/f/1920/124.png")
	viewer(404, "/show?id=801")
	viewer(404, "/2020/c.png")
}

func TestANumberIsNoSizeIfThePictureIsLargerThanThat(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	var file bytes.Buffer
	must(0, png.Encode(&file, image.NewGray(image.Rect(0, 0, 800, 500))))
	others := map[string]string{"/cars/w123/a.png": "/cars/w124/a.png", "/shoe.png?size=42": "/shoe.png?size=44", "/radar.png?h=12": "/radar.png?h=18"}
	sizes := map[string]string{"/t/w800/a.png": "/t/w1600/a.png", "/b.png?h=500": "/b.png?h=900", "/c.png?w=400&dpr=2": "/c.png?w=600&dpr=2"}
	var records [][5]string
	for _, saved := range slices.AppendSeq(slices.Collect(maps.Keys(others)), maps.Keys(sizes)) {
		records = append(records, [5]string{"response", "http://a.test" + saved, "01-01", isPicture, fmt.Sprint(&file, saved)})
	}
	l.imported("art", records...)
	viewer := asViewer(t, p)
	for _, asked := range others {
		viewer(404, asked)
	}
	for saved, asked := range sizes {
		viewer(200, asked).says(saved, 1)
	}
}

func TestAPageGetsThePatchOfAPictureThatWasFirstMetAsALink(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	l.imported("art", [5]string{"response", "http://a.test/big.png", "01-01", "404 Not Found", "missing"}, [5]string{"response", "http://a.test/big.png", "09-01", isPicture, "the patch"})
	viewer := asViewer(t, p)
	viewer(200, "/big.png", "Accept", "image/*").says("the patch", 1)
	viewer(404, "/big.png", "Accept", "text/html").says("the patch", 0)
	get(t, 404, p+"/20200101000000id_/http://a.test/big.png")
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/big.png", Match: "exact", From: new("202008")}))
	viewer(451, "/big.png", "Accept", "image/*").says("the patch", 0)
}
