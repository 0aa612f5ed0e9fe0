package kv

// etcd's database has no checksums, so each value is followed by one, of itself and its key, and then by a mark.

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// checksumMark tells such values from an older release's. No text has these bytes, so no user can have put them there.
const checksumMark = "\xf8\xf9\xfa\xfb\xfc\xfd\xfe\xff"

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func withChecksum(key string, value []byte) []byte {
	return slices.Concat(value, binary.LittleEndian.AppendUint32(nil, checksum([]byte(key), value)), []byte(checksumMark))
}

// CutChecksum returns the value that was written, from the one that etcd has. It fails if
// that or its key is damaged. It is unchecked if it was written without a checksum.
func CutChecksum(key, stored []byte) (value []byte, unchecked bool, err error) {
	end, matches := len(stored)-len(checksumMark)-crc32.Size, 0
	for i := 0; end >= 0 && i < len(checksumMark); i++ {
		if stored[end+crc32.Size+i] == checksumMark[i] {
			matches++
		}
	}
	if matches < len(checksumMark)-2 { // The mark itself may be what is damaged.
		return stored, true, nil
	}
	if binary.LittleEndian.Uint32(stored[end:]) != checksum(key, stored[:end]) {
		return nil, false, fmt.Errorf("the value of %q is damaged on this coordinator's disk", key)
	}
	return stored[:end:end], false, nil
}
