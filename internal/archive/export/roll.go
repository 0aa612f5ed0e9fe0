package export

// Crawls do not join a collection in the order of their ends: an end is dated before the ledger has it, and may be shown later still.
// So a time alone does not name a set of crawls. A roll tells which few have been added to a set, whatever the size of that set.

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/big"
	"slices"
)

const (
	// maxLate is the most additions that a roll can tell. Each takes four bytes of a download's address.
	maxLate   = 32
	rollPrime = 1<<32 - 5
)

// A roll has the sums of the 0th to maxLate-th powers of a number for each id, modulo rollPrime. So it begins with their count.
type roll [maxLate + 1]uint32

func numberInRoll(id string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(id))) % rollPrime }

func rollOf(ids []string) (r roll) {
	for _, id := range ids {
		number, power := numberInRoll(id), uint64(1)
		for i := range r {
			r[i], power = uint32((uint64(r[i])+power)%rollPrime), power*number%rollPrime
		}
	}
	return r
}

func (r roll) String() string {
	raw, _ := binary.Append(nil, binary.BigEndian, r) // Its size is fixed.
	return base64.RawURLEncoding.EncodeToString(raw)
}

// parseRoll returns the empty roll for a text that is none.
func parseRoll(text string) (r roll) {
	raw, _ := base64.RawURLEncoding.DecodeString(text)
	_, _ = binary.Decode(raw, binary.BigEndian, &r)
	return r
}

// lacks returns those of some ids that the roll's set does not have. If they are not all of that set and up to maxLate others,
// its answer means nothing. So the caller checks what remains against a digest.
func (r roll) lacks(ids []string) []string {
	late := len(ids) - int(r[0])
	if late <= 0 || late > maxLate {
		return nil
	}
	// The rolls differ by the power sums of the others. Newton's identities turn those into the polynomial whose roots they are.
	all, coefficients := rollOf(ids), []uint64{1}
	for k := 1; k <= late; k++ {
		var sum uint64
		for i := 1; i <= k; i++ {
			powers := (uint64(all[i]) + 2*rollPrime - uint64(r[i])) % rollPrime
			sum = (sum + coefficients[k-i]*powers) % rollPrime
		}
		inverse := new(big.Int).ModInverse(big.NewInt(int64(k)), big.NewInt(rollPrime)).Uint64()
		coefficients = append(coefficients, (rollPrime-sum)*inverse%rollPrime)
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		number, value := numberInRoll(id), uint64(0)
		for _, c := range coefficients {
			value = (value*number + c) % rollPrime
		}
		return value != 0
	})
}
