package deflate

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"os/exec"
	"testing"
)

func compress(t testing.TB, e *Encoder, text []byte) []byte {
	e.Reset()
	if _, err := e.Write(text); err != nil {
		t.Fatal(err)
	}
	return e.AppendMember(nil)
}

func checkMember(t testing.TB, member, text []byte) {
	t.Helper()
	r, err := gzip.NewReader(bytes.NewReader(member))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, text) {
		t.Fatalf("%d bytes came back as %d: %v", len(text), len(got), err)
	}
}

func checkRoundTrip(t testing.TB, e *Encoder, text []byte) {
	t.Helper()
	member := compress(t, e, text)
	checkMember(t, member, text)
	if stored := AppendStored(nil, text); len(member) > len(stored) {
		t.Fatalf("%d bytes, where %d would store it", len(member), len(stored))
	}
}

// awkward mixes noise, skewed alphabets, and repeats of every length and distance.
func awkward(seed uint64) []byte {
	r := rand.New(rand.NewPCG(seed, 0))
	size := r.IntN(1 << (1 + r.IntN(16)))
	if seed%4 == 0 {
		size = MaxBytes - r.IntN(10)
	}
	var text []byte
	for repeats, skew := r.Float64(), 80*r.Float64()*r.Float64(); len(text) < size; {
		n := 1 + r.IntN(1<<r.IntN(11))
		distance := 1 + r.IntN(1<<r.IntN(17))
		if r.IntN(10) == 0 {
			distance = maxDistance - 1 + r.IntN(3)
		}
		repeat := r.Float64() < repeats && distance <= len(text)
		for range n {
			if repeat {
				text = append(text, text[len(text)-distance])
			} else {
				text = append(text, byte(int(r.ExpFloat64()*skew)))
			}
		}
	}
	return text[:size]
}

func TestEveryTextComesBack(t *testing.T) {
	e := new(Encoder)
	for n := range 600 {
		checkRoundTrip(t, e, make([]byte, n))
	}
	for seed := range uint64(600) {
		checkRoundTrip(t, e, awkward(seed))
	}
}

func TestGzipItselfReadsIt(t *testing.T) {
	if _, err := exec.LookPath("gzip"); err != nil {
		t.Skip(err)
	}
	var texts, members []byte
	e := new(Encoder)
	for seed := range uint64(200) {
		text := awkward(seed)
		texts, members = append(texts, text...), append(members, compress(t, e, text)...)
	}
	gunzip := exec.Command("gzip", "-d")
	gunzip.Stdin = bytes.NewReader(members)
	if got, err := gunzip.Output(); err != nil || !bytes.Equal(got, texts) {
		t.Fatalf("%d bytes came back as %d: %v", len(texts), len(got), err)
	}
}

func TestOneTextLeavesNoTraceInTheNext(t *testing.T) {
	used := new(Encoder)
	for seed := range uint64(100) {
		if text := awkward(seed); !bytes.Equal(compress(t, used, text), compress(t, new(Encoder), text)) {
			t.Fatal("seed", seed)
		}
	}
}

func TestALongerTextIsRefused(t *testing.T) {
	e := new(Encoder)
	compress(t, e, make([]byte, MaxBytes))
	if _, err := e.Write([]byte{0}); !errors.Is(err, ErrTooLong) {
		t.Fatal(err)
	}
}

// Counts that grow like Fibonacci's numbers make the deepest tree.
func TestCodesAreCompleteAndWithinTheirWidth(t *testing.T) {
	for _, maxWidth := range []int{7, 15} {
		for counts := []uint16{1, 1}; len(counts) <= 22; counts = append(counts, counts[len(counts)-1]+counts[len(counts)-2]) {
			codes, space := make([]code, len(counts)), 0
			huffman(codes, counts, maxWidth)
			for _, c := range codes {
				if c.width == 0 || int(c.width) > maxWidth {
					t.Fatalf("%d symbols: a code of %d bits", len(counts), c.width)
				}
				space += 1 << (maxWidth - int(c.width))
			}
			if space != 1<<maxWidth {
				t.Fatalf("%d symbols fill %d of %d places", len(counts), space, 1<<maxWidth)
			}
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("<p>one</p><p>two</p><p>one</p><p>two</p>"), uint64(1))
	e := new(Encoder)
	f.Fuzz(func(t *testing.T, text []byte, seed uint64) {
		text = append(text[:len(text):len(text)], awkward(seed)...)
		checkRoundTrip(t, e, text[:min(len(text), MaxBytes)])
	})
}

func TestAStoredTextMayHaveAnyLength(t *testing.T) {
	for _, size := range []int{0, 1, MaxBytes, MaxBytes + 1, 3 * MaxBytes} {
		text := bytes.Repeat([]byte("abcdefg"), size)[:size]
		checkMember(t, AppendStored(nil, text), text)
	}
}

func TestMarkupAfterAnInlineImageIsStillCompressed(t *testing.T) {
	text := make([]byte, 10_000)
	rand.NewChaCha8([32]byte{}).Read(text)
	text = append(text, bytes.Repeat([]byte("<li>one more item</li>\n"), 2000)...)
	if member := compress(t, new(Encoder), text); len(member) > 11_000 {
		t.Fatalf("%d bytes", len(member))
	}
}
