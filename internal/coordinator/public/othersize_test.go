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
	for _, sharper := range []string{"/logo@2x.png", "/logo.png?dpr=1.5"} {
		viewer(200, sharper).says("the logo", 1)
	}
	viewer(404, "/logo-300x200.png")
	viewer(404, "/logo.png?w=300&dpr=1.5")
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
	const page = `<img srcset="/300/a.png 300w, /500/a.png 500w, /600/a.png 600w"><img srcset="/show?id=800 1x, /show?id=801 2x">
<img srcset="/2019/c.png 1x, /2020/c.png 2x"><img srcset="/f/1280/123.png 1x, /f/1920/124.png 2x">`
	l.imported("art", append(records, [5]string{"response", "http://a.test/", "01-01", "200 OK", page})...)
	viewer := asViewer(t, p)
	viewer(404, "/500/a.png")
	viewer(200, "/500/a.png", "X-Proxy-Referer", "http://a.test/").says("/600/a.png", 1)
	viewer(404, "/show?id=801", "X-Proxy-Referer", "http://a.test/")
	viewer(200, "/b-1920.png").says("/b-1280.png", 1)
	viewer(200, "/1920/1080/d.png").says("/1280/800/d.png", 1)
	viewer(200, "/e_1920_1080.png").says("/e_1280_800.png", 1)
	viewer(404, "/f/1920/124.png", "X-Proxy-Referer", "http://a.test/")
	viewer(404, "/show?id=801")
	viewer(404, "/2020/c.png", "X-Proxy-Referer", "http://a.test/")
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
	page := ""
	for _, pairs := range []map[string]string{others, sizes} {
		for saved, asked := range pairs {
			page += fmt.Sprintf(`<img src="%s" srcset="%s 2x">`, saved, asked)
		}
	}
	l.imported("art", append(records, [5]string{"response", "http://a.test/", "01-01", "200 OK", page})...)
	viewer := asViewer(t, p)
	for _, asked := range others {
		viewer(404, asked, "X-Proxy-Referer", "http://a.test/")
	}
	for saved, asked := range sizes {
		viewer(200, asked, "X-Proxy-Referer", "http://a.test/").says(saved, 1)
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

func TestOnePictureIsNeverShownForAnotherThatIsOnlyNamedAlike(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	others := map[string]string{
		"/sale-300x250.png": "/sale-728x90.png", "/strip-320x50.png": "/strip-320x100.png", "/wide-970x250.png": "/wide-300x250.png",
		"/crop-1280x720.png": "/crop-720x1280.png", "/tall-720x1280.png": "/tall-1280x720.png", "/social-1200x628.png": "/social-1080x1080.png",
		"/banner-1280x200.png": "/banner-300x250.png", "/plain.png": "/plain-728x90.png", "/map.png?w=500": "/map.png?w=900",
		"/art-300x300.png": "/art-900x300.png", "/thumb-150x150.png": "/thumb.png?w=150",
		"/ad.png?w=300&h=250": "/ad.png?w=728&h=90", "/bill.png?w=970&h=250": "/bill.png?w=300&h=250", "/old-800x600.png": "/old-600x800.png",
	}
	same := map[string]string{
		"/a.png?w=1280": "/a.png?w=1920", "/b.png?w=1264": "/b.png?w=1904", "/c.png?w=1300": "/c.png?w=400", "/d.png?w=640&h=360": "/d.png?w=960&h=540",
		"/e-1280x720.png": "/e-1920x1080.png", "/f-1280x800.png": "/f-1920x969.png", "/fill/w_1280,h_511/g.png": "/fill/w_1920,h_640/g.png",
		"/h.png?h=800": "/h.png?h=1080", "/i.png?w=2560": "/i.png?w=3840", "/j.png?w=300&dpr=1": "/j.png?w=300&dpr=2", "/k/w_1280,q_80/k.png": "/k/w_1920,q_90/k.png",
		"/list-300x200.png": "/list-768x512.png", "/pics/close-100w.png": "/pics/close-200w.png",
		"/body.png?w=1264&h=800": "/body.png?w=1904&h=958", "/margins.png?w=1240&h=720": "/margins.png?w=1880&h=878",
		"/half.png?w=640&h=400": "/half.png?w=960&h=479", "/screen.png?w=800&h=600": "/screen.png?w=1920&h=1080",
		"/most.png?w=1024&h=400": "/most.png?w=1536&h=400", "/side.png?w=1030": "/side.png?w=1670", "/body-1264x800.png": "/body-1904x958.png",
		"/lower.png?w=1240&h=720": "/lower.png?w=1240&h=600",
	}
	const page = `<base href="/pics/"><img src="/sale-300x250.png"><img src="/sale-728x90.png">
<picture><source srcset="/art-900x300.png"><img src="/art-300x300.png"></picture>
<img src="/list-300x200.png" srcset="/list-768x512.png 768w, /list-1024x683.png 1024w"><img data-srcset="close-100w.png 100w,close-200w.png 200w">`
	records := [][5]string{{"response", "http://a.test/", "01-01", "200 OK", page}}
	for _, saved := range slices.AppendSeq(slices.Collect(maps.Keys(others)), maps.Keys(same)) {
		records = append(records, [5]string{"response", "http://a.test" + saved, "01-01", isPicture, saved})
	}
	l.imported("art", records...)
	viewer := asViewer(t, p)
	for _, asked := range others {
		viewer(404, asked, "X-Proxy-Referer", "http://a.test/")
	}
	for saved, asked := range same {
		viewer(200, asked, "X-Proxy-Referer", "http://a.test/").says(saved, 1)
	}
}
