package deflate64

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
)

func unpack(packed []byte) ([]byte, error) {
	return io.ReadAll(io.LimitReader(NewReader(bufio.NewReader(bytes.NewReader(packed))), 1<<20))
}

// The file was made by inflate64 1.0, which has the compressor of 7-Zip. Its text repeats only after more than Deflate's window.
func TestAnotherProgramsFileIsUnpacked(t *testing.T) {
	var text []byte
	for i := range 300 {
		text = fmt.Append(text, i*i*i, " ")
	}
	want := bytes.Repeat(append(text, bytes.Repeat([]byte("a"), 60_000)...), 3)
	packed, err := os.ReadFile("testdata/cubes.deflate64")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := unpack(packed); err != nil || !bytes.Equal(got, want) {
		t.Errorf("it has %d bytes of %d: %v", len(got), len(want), err)
	}
	for cut := len(packed) - 1; cut >= 0; cut -= 37 {
		if got, err := unpack(packed[:cut]); err == nil || !bytes.HasPrefix(want, got) {
			t.Fatalf("its first %d bytes give %d: %v", cut, len(got), err)
		}
	}
}

// The one block has the fixed codes: the letter a, and a match of 3 + 65,535 bytes at the distance 1.
func TestTheLongestMatchIsUnpacked(t *testing.T) {
	if got, err := unpack([]byte{0x4b, 0x1c, 0xfd, 0xff, 0x07, 0x00}); err != nil || !bytes.Equal(got, bytes.Repeat([]byte("a"), 65_539)) {
		t.Errorf("it has %d bytes: %v", len(got), err)
	}
}

// Deflate without a match of 258 bytes is Deflate64.
func TestWhatDeflateMakesOfRandomWordsIsUnpacked(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var text []byte
		for i := range dice.IntN(1 << (seed%16 + 1)) {
			text = append(fmt.Append(text, i%977, dice.IntN(50)), byte(dice.ExpFloat64()*12))
		}
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, int(seed%12)-2) // Each of these levels exists, and a bytes.Buffer does not fail.
		_, _ = w.Write(text)
		_ = w.Close()
		if got, err := unpack(packed.Bytes()); err != nil || !bytes.Equal(got, text) {
			t.Errorf("seed %d gives %d bytes of %d: %v", seed, len(got), len(text), err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	packed, _ := os.ReadFile("testdata/cubes.deflate64") // Another test needs it.
	f.Add(packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		whole, _ := unpack(packed)
		if half, _ := unpack(packed[:len(packed)/2]); !bytes.HasPrefix(whole, half) {
			t.Error("its first half gives other bytes")
		}
	})
}
