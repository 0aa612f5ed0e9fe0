package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/sha1"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// A harm returns what is left of an object, or nil if it is gone. Other is some sound object of the same kind.
type harm func(object, other []byte) []byte

func harms() map[string]harm {
	return map[string]harm{
		"flipped": func(object, _ []byte) []byte {
			for i := 20; i < len(object); i += 97 {
				object[i] ^= 4
			}
			return object
		},
		"halved":    func(object, _ []byte) []byte { return object[:len(object)/2] },
		"zeroed":    func(object, _ []byte) []byte { return make([]byte, len(object)) },
		"emptied":   func(_, _ []byte) []byte { return []byte{} },
		"gone":      func(_, _ []byte) []byte { return nil },
		"misplaced": func(_, other []byte) []byte { return other },
	}
}

// TestContractOfDamage does each harm to each kind of thing that a crawl has in the store.
func TestContractOfDamage(t *testing.T) {
	long(t)
	t.Parallel()
	binary := program(t)
	for what, clause := range map[string]func(shell, harm){
		"its log": damagedLog, "its frontier": damagedFrontier, "unsealed pages": damagedPages, "sealed files": damagedFiles, "its record": damagedRecord,
		"large pages": damagedExtents, "a worker's cache": damagedCache, "for good": damagedForGood,
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			clauses := map[string]func(shell){}
			for name, h := range harms() {
				clauses[name] = func(s shell) { clause(s, h) }
			}
			together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, clauses)
		})
	}
}

// objects returns the files under a folder of dir.
func objects(dir, folder string) (paths []string) {
	filepath.WalkDir(filepath.Join(dir, folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() { // or it has just been collected
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func larger(paths []string, than int64) []string {
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() < than
	})
}

// damage gives each object the next one as the other. It returns a function that puts them all back.
func (s shell) damage(paths []string, h harm) (restore func()) {
	s.Helper()
	sound := map[string][]byte{}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		var err error
		sound[path], err = os.ReadFile(path)
		return err != nil // it has just been collected
	})
	if len(paths) == 0 {
		s.Fatal("there is nothing to damage")
	}
	replace := func(path string, data []byte) {
		if data == nil {
			os.Remove(path)
			return
		}
		temporary := filepath.Join(s.dir, "replacement")
		noError(s.T, os.WriteFile(temporary, data, 0o600))
		eventually(s.T, "the object is replaced", func() bool { // Collection removes a folder that it finds empty.
			return os.MkdirAll(filepath.Dir(path), 0o700) == nil && os.Rename(temporary, path) == nil
		})
	}
	for i, path := range paths {
		other := sound[paths[(i+1)%len(paths)]]
		if len(paths) == 1 {
			other = []byte("another object")
		}
		replace(path, h(bytes.Clone(sound[path]), other))
	}
	return func() {
		for _, path := range paths {
			replace(path, sound[path])
		}
	}
}

// eager is a cluster that collects at once whatever it takes for garbage.
func (s shell) eager(flags ...string) user {
	return s.up(append([]string{"--workers", "1", "--gc-grace", "2s", "--gc-period", "200ms"}, flags...)...)
}

// forget makes the workers lose all that they knew.
func (u user) forget() {
	u.read()
	for _, n := range u.Nodes[1:] {
		os.RemoveAll(n.Data) // what it writes meanwhile is only a cache
		u.kill(n)
	}
}

// neighbourThrives requires that another crawl is saved and sealed, and that its room is freed.
func (s shell) neighbourThrives(u user) {
	s.Helper()
	owner := u.tenant("neighbour", "")
	j := owner.submit(s.web.site("neighbour.test", routes{"/": linksTo("/1 /2"), "*": noise(6 << 20)}), hasty)
	j.finishes("neighbour.test", "/ /1 /2", 0)
	eventually(s.T, "the neighbour is sealed", func() bool { return owner.call(200, "GET", "/wasapi/v1/webdata", "").number("files.#") > 0 })
	owner.call(200, "GET", "/v1/crawls", "").has(s.T, "crawls.#", 1)
	owner.call(204, "DELETE", "/v1/crawls/"+j.id, "")
	eventually(s.T, "the neighbour's room is freed", func() bool { return len(larger(objects(s.dir, "store"), 6<<20)) == 0 })
}

// rightOrRefused requires that an output is as it should be, or ends in an error.
func (j job) rightOrRefused(path string, want []byte, headers ...string) {
	j.Helper()
	if r := ask(j.API[0], j.token, "GET", path, "", headers...); r.status >= 200 && r.status < 500 && !bytes.Equal(r.body, want) {
		j.Errorf("%s %v gave %d and %d wrong bytes, for %d right ones: %.100q", path, headers, r.status, len(r.body), len(want), r.body)
	}
}

func (j job) awaitRelease() {
	eventually(j.T, "nobody holds it", func() bool { return j.poll("/v1/crawls/"+j.id+"/partitions").at("partitions.0.worker") == nil })
}

// namedAhead is how long after a crawl stops its log may still name an object. If the log is unreadable, all from that time are kept.
const namedAhead = 75 * time.Second

func damagedLog(s shell, h harm) {
	u := s.eager()
	j, finish := u.lasting("damaged.test")
	j.saves(10)
	j.do("suspend")
	j.awaitRelease()
	before, archive := j.get(""), j.get("/warc").body
	first := objects(s.dir, "store/data")
	restore, restoreLate := s.damage(slices.Clone(first), h), func() {}
	u.forget()
	// The worker may have been copying the log out of a shared pack, and have stored a sound copy before it died.
	if late := slices.DeleteFunc(objects(s.dir, "store/data"), func(path string) bool { return slices.Contains(first, path) }); len(late) > 0 {
		restoreLate = s.damage(late, h)
	}
	j.do("resume")
	j.until("paused").has(s.T, "reason", "damaged_state", "progress", before.at("progress"))
	waited := time.After(namedAhead)
	u.submit("http://meanwhile.test/", hasty).finishes("meanwhile.test", "/", 0)
	j.rightOrRefused("/v1/crawls/"+j.id+"/warc", archive)
	<-waited
	s.neighbourThrives(u)
	restore()
	restoreLate()
	j.do("resume")
	finish()
}

// spilled starts a crawl whose frontier is too large for memory, and whose host is closed. Then drain lets it go on,
// through all of its queue and to links that it has seen, and finish checks its archive.
func (s shell) spilled(u user) (j job, drain, finish func()) {
	const hubs, each = 20, 10000
	site := routes{}
	for hub := range hubs {
		site[fmt.Sprint("/", hub+1)] = linksTo(numbered(fmt.Sprintf("http://queue.test/%d/%%d", hub), each))
	}
	s.web.site("hubs.test", site)
	s.web.site("queue.test", routes{"/0/9999": linksTo(numbered("/0/%d", each))})
	u.call(200, "PUT", "/v1/hosts/queue.test", `{"delay_ms": 3600000, "connections": 1}`)
	j = u.submit(numbered("http://hubs.test/%d", hubs), hasty, `"scope": {"kind": "any"}`)
	eventually(s.T, "all is queued", func() bool { return j.get("").number("progress.discovered") == hubs*each+hubs })
	drain = func() {
		j.patch(`{"scope": {"exclude": ["queue.test/[^0]"]}, "politeness": {"connections": 8}}`)
		u.call(204, "DELETE", "/v1/hosts/queue.test", "")
		j.do("resume")
	}
	return j, drain, func() {
		j.finishes("hubs.test", numbered("/%d", hubs)+numbered("http://queue.test/0/%d", each), (hubs-1)*each)
	}
}

// damagedFrontier harms only the large objects, which have the queue and the seen URLs.
func damagedFrontier(s shell, h harm) {
	u := s.eager("--worker-memory", "150MiB")
	j, drain, finish := s.spilled(u)
	j.do("suspend")
	j.awaitRelease()
	restore := s.damage(larger(objects(s.dir, "store/data"), 100<<10), h)
	u.forget()
	drain()
	j.until("paused").has(s.T, "reason", "damaged_state")
	restore()
	j.do("resume")
	finish()
}

// damagedCache writes over a running worker's copy of a frontier. That must cost nothing.
func damagedCache(s shell, h harm) {
	_, drain, finish := s.spilled(s.eager("--worker-memory", "150MiB"))
	var paths []string
	eventually(s.T, "the worker has a copy", func() bool { paths = objects(s.dir, "nodes/w0/frontier"); return len(paths) > 1 })
	var other []byte
	for _, path := range paths {
		sound, _ := os.ReadFile(path)
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0); err == nil { // or it has just been merged
			file.Write(h(bytes.Clone(sound), other))
			file.Close()
		}
		other = sound
	}
	drain()
	finish()
}

// damagedForGood gives the crawl up. That must free its room, and not keep others from moving to the store.
func damagedForGood(s shell, h harm) {
	u := s.eager("--keep-ended", "1s")
	j, _ := u.lasting("abandoned.test")
	j.saves(10)
	j.do("suspend")
	j.awaitRelease()
	s.damage(objects(s.dir, "store/data"), h)
	u.forget()
	j.do("resume")
	j.until("paused")
	j.do("cancel").has(s.T, "state", "cancelled")
	before := len(objects(s.dir, "store/ended"))
	u.submit("http://afterwards.test/", hasty).finishes("afterwards.test", "/", 0)
	eventually(s.T, "the next is retired", func() bool { return len(objects(s.dir, "store/ended")) > before })
	u.call(204, "DELETE", "/v1/crawls/"+j.id, "")
	time.Sleep(namedAhead)
	eventually(s.T, "nothing of it is left", func() bool { return len(objects(s.dir, "store/data"))+len(objects(s.dir, "store/warc/"+j.id)) == 0 })
}

// picture returns a body that lies in the store as it is.
func picture() []byte {
	body := make([]byte, 8<<10)
	rand.Read(body)
	return append([]byte("\x89PNG\r\n\x1a\n"), body...)
}

// reaching has a harm that shortens an object go on into the first of some bodies. One in the part that is left would be sound.
func reaching(bodies [][]byte, h harm) harm {
	return func(object, other []byte) []byte {
		harmed := h(object, other)
		for _, body := range bodies {
			if at := bytes.Index(harmed, body[:1000]); at >= 0 && bytes.HasPrefix(object, harmed) && len(harmed) < len(object) {
				harmed = harmed[:at+1000]
			}
		}
		return harmed
	}
}

func generationOf(pack string) int { return must(strconv.Atoi(filepath.Base(filepath.Dir(pack)))) }

// repacked waits until some bodies have been copied into packs that hold no log, and returns those. They are
// named a minute ahead, which is 300 of an eager cluster's generations beyond one that was under way.
func (s shell) repacked(bodies [][]byte, underWay int) (packs []string) {
	for _, body := range bodies {
		eventually(s.T, "a page is repacked", func() bool {
			for _, path := range objects(s.dir, "store/data") {
				if data, _ := os.ReadFile(path); generationOf(path) > underWay+250 && bytes.Contains(data, body[:1000]) {
					packs = append(packs, path)
					return true
				}
			}
			return false
		})
	}
	return slices.Compact(packs)
}

// damagedExtents harms large pages before they are sealed. Sealing does not read those, so whoever does must find out.
func damagedExtents(s shell, h harm) {
	u := s.eager()
	site := broad(100, 0)
	site["/1"], site["/2"] = noise(5<<20), noise(5<<20)
	j := u.submit(s.web.site("extents.test", site), `"politeness": {"delay_ms": 300}`)
	j.saves(10)
	restore := s.damage(larger(objects(s.dir, "store/warc"), 5<<20), h)
	j.patch(`{"politeness": {"delay_ms": 0, "connections": 4}}`)
	j.until("finished")
	j.rightOrRefused("/v1/crawls/"+j.id+"/warc", nil)
	eventually(s.T, "its file is called damaged", func() bool {
		return bytes.Contains(ask(j.API[0], j.token, "GET", "/wasapi/v1/webdata", "").body, []byte(`"damaged":["`+j.id))
	})
	j.get("").has(s.T, "warnings.#", 1, "warnings.0.code", "damaged")
	restore()
	j.finishes("extents.test", "/ "+numbered("/%d", 100), 0)
	same(s.T, "sealed pages", len(j.sealed()), 101)
}

// damagedPages harms the packs with a running crawl's earliest pages. Its holder has no need to read them, but its sealer has.
func damagedPages(s shell, h harm) {
	u := s.eager()
	site := broad(1000, 0)
	pictures := [][]byte{picture(), picture()}
	for i, body := range pictures {
		site[fmt.Sprint("/", i+1)] = func(w http.ResponseWriter, _ *http.Request) { w.Write(body) }
	}
	j := u.submit(s.web.site("unsealed.test", site), `"politeness": {"delay_ms": 300}`)
	j.saves(1)
	underWay := generationOf(objects(s.dir, "store/data")[0])
	j.saves(30)
	packs := s.repacked(pictures, underWay)
	j.saves(j.get("").number("progress.saved") + 10) // A commit has then named those packs.
	restore := s.damage(packs, reaching(pictures, h))
	j.patch(`{"politeness": {"delay_ms": 0, "connections": 4}}`)
	eventually(s.T, "it stops", func() bool { return j.get("").text("state") != "running" })
	s.neighbourThrives(u)
	var readers sync.WaitGroup
	for _, output := range []string{"/warc", "/cdxj", "/log"} {
		readers.Go(func() { j.rightOrRefused("/v1/crawls/"+j.id+output, nil) })
	}
	readers.Wait()
	const last = "http://unsealed.test/1000"
	eventually(s.T, "sealing has passed the damage", func() bool { return slices.Contains(j.sealed(), last) })
	sealed := j.sealed()
	same(s.T, "damaged pages in sealed files", slices.Contains(sealed, "http://unsealed.test/1") || slices.Contains(sealed, "http://unsealed.test/2"), false)
	same(s.T, "pages that are sealed twice", len(sealed)-len(slices.Compact(slices.Clone(sealed))), 0)
	j.get("").has(s.T, "warnings.#", 1, "warnings.0.code", "damaged")
	restore()
	j.do("resume")
	j.finishes("unsealed.test", "/ "+numbered("/%d", 1000), 0)
	for began := time.Now(); len(j.sealed()) != 1001; time.Sleep(time.Second) {
		if time.Since(began) > 2*time.Minute { // a seal that fails is tried once a minute
			s.Fatal("it is not sealed after all")
		}
	}
	j.warns(nil)
}

// sealed returns the URLs in a crawl's sealed files, and checks their sums.
func (j job) sealed() (urls []string) {
	j.Helper()
	list := j.poll("/wasapi/v1/webdata?page_size=1000&crawl=" + j.id)
	for i := range list.number("files.#") {
		file := j.poll(list.text(fmt.Sprintf("files.%d.locations.0", i))[len(j.API[0]):]).body
		list.has(j.T, fmt.Sprintf("files.%d.checksums.sha1", i), fmt.Sprintf("%x", sha1.Sum(file)))
		more, _ := readWARC(j.T, file)
		urls = append(urls, more...)
	}
	slices.Sort(urls)
	return urls
}

func damagedFiles(s shell, h harm) {
	u := s.eager("--seal-size", "50KB")
	j := u.submit(s.web.site("files.test", routes{"/": linksTo(numbered("/%d", 40)), "*": noise(20000)}), `"politeness": {"delay_ms": 150}`)
	j.until("finished")
	eventually(s.T, "all is sealed", func() bool { return len(j.sealed()) == 41 })
	file, path := u.call(200, "GET", "/wasapi/v1/webdata", "").text("files.0.locations.0")[len(u.API[0]):], "/v1/crawls/"+j.id
	sound := map[string][]byte{}
	for _, output := range []string{file, path + "/warc", path + "/wacz", path + "/cdxj", path + "/log", path + "/report", path + "/activity"} {
		sound[output] = u.call(200, "GET", output, "").body
	}
	restore := s.damage(objects(s.dir, "store/warc"), h)
	for range 2 { // with what the coordinator has prepared, and without
		var readers sync.WaitGroup // each is tried again for a long time before it is refused
		for output, want := range sound {
			readers.Go(func() { j.rightOrRefused(output, want) })
			if len(want) > 30000 {
				readers.Go(func() { j.rightOrRefused(output, want[9000:], "Range", "bytes=9000-") })
				readers.Go(func() { j.rightOrRefused(output, want[9000:30000], "Range", "bytes=9000-29999") })
			}
		}
		readers.Wait()
		u.read()
		u.kill(u.Nodes[0])
		u.awaitHealth()
	}
	s.neighbourThrives(u)
	restore()
	for output, want := range sound {
		eventually(s.T, output+" is as it was", func() bool { return bytes.Equal(ask(u.API[0], u.token, "GET", output, "").body, want) })
	}
}

// damagedRecord harms what is left of a crawl that has moved from the ledger to the store.
func damagedRecord(s shell, h harm) {
	u := s.eager("--keep-ended", "1s")
	owner := u.tenant("owner", "")
	retire := func(host string) (job, []string) {
		before := objects(s.dir, "store/ended")
		j := owner.submit(s.web.site(host, broad(3, 0)), hasty)
		j.until("finished")
		eventually(s.T, "it is retired", func() bool { return len(objects(s.dir, "store/ended")) > len(before) })
		time.Sleep(takesEffect) // and has left the ledger
		return j, slices.DeleteFunc(objects(s.dir, "store/ended"), func(path string) bool { return slices.Contains(before, path) })
	}
	j, record := retire("retired.test")
	sibling, others := retire("sibling.test")
	other, err := os.ReadFile(others[0])
	noError(s.T, err)
	path := "/v1/crawls/" + j.id
	state, archive := j.get("").body, j.get("/warc").body
	restore := s.damage(record, func(object, _ []byte) []byte { return h(object, other) })
	u.kill(u.Nodes[0])
	u.awaitHealth()
	if len(objects(s.dir, "store/ended")) > len(others) { // or else nothing shows that it ever was
		j.rightOrRefused(path, state)
		j.rightOrRefused(path+"/warc", archive)
	}
	sibling.finishes("sibling.test", "/ /1 /2 /3", 0)
	for _, list := range []string{"/v1/crawls", "/wasapi/v1/webdata"} {
		for _, reader := range []user{owner, u} {
			r := ask(u.API[0], reader.token, "GET", list, "")
			same(s.T, fmt.Sprintf("%s has the sibling (%d %.150s)", list, r.status, r.body), strings.Contains(string(r.body), sibling.id), true)
		}
	}
	if len(objects(s.dir, "store/ended")) > len(others) {
		owner.call(200, "GET", "/v1/crawls", "").has(s.T, "damaged", []string{j.id}, "crawls.#", 1)
		files := owner.call(200, "GET", "/wasapi/v1/webdata", "")
		files.has(s.T, "damaged", []string{j.id})
		owner.call(503, "GET", files.text("next")[len(u.API[0]):], "")
	}
	s.neighbourThrives(u)
	restore()
	j.finishes("retired.test", "/ /1 /2 /3", 0)

	s.damage(record, func(object, _ []byte) []byte { return h(object, other) })
	u.call(204, "DELETE", path, "")
	owner.call(200, "GET", "/wasapi/v1/webdata", "").has(s.T, "next", nil)
	eventually(s.T, "its files are gone", func() bool { return len(objects(s.dir, "store/warc/"+j.id)) == 0 })
}
