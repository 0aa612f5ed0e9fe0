package export

import (
	"encoding/binary"
	"math"
	"time"
)

// A member is a file of a WACZ. It is stored as it is.
type member struct {
	name    string
	content []piece
	size    int64
	crc32   uint32
	sha256  []byte
}

// inZip64 in a field of 32 bits says that the value is in an extension.
const inZip64 = math.MaxUint32

// hasDescriptor is the flag of a member whose checksum follows it.
const hasDescriptor = 1 << 3

// layOutZip returns what precedes each member of a ZIP, and what follows the
// last. Package archive/zip would want to see the members' bytes.
//
// With lateCRC the first member's checksum follows it, so that it can be sent before that is known.
func layOutZip(members []member, modified time.Time, lateCRC bool) (headers [][]byte, directory []byte) {
	var offset int64
	var descriptor []byte // of the member before
	for i, m := range members {
		size := m.size
		var local, central []byte
		narrowSize, narrowOffset := uint32(size), uint32(offset)
		if size >= inZip64 {
			local = fields(uint16(1), uint16(16), size, size)
		}
		if size >= inZip64 || offset >= inZip64 {
			central = fields(uint16(1), uint16(24), size, size, offset)
			narrowSize, narrowOffset = inZip64, inZip64
		}
		flags, localCRC := uint16(0), m.crc32
		if lateCRC && i == 0 {
			flags, localCRC = hasDescriptor, 0
		}
		describe := func(crc, size uint32, extension []byte) []byte {
			const stored = uint16(0)
			return fields(versionFor(central), flags, stored, dosTime(modified), crc, size, size, uint16(len(m.name)), uint16(len(extension)))
		}
		header := fields([]byte("PK\x03\x04"), describe(localCRC, uint32(min(size, inZip64)), local), []byte(m.name), local)
		const madeOnUnix, mode = uint16(3<<8 | 45), uint32(0o100644 << 16)
		var noCommentDiskOrAttributes [3]uint16
		directory = append(directory, fields([]byte("PK\x01\x02"), madeOnUnix, describe(m.crc32, narrowSize, central),
			noCommentDiskOrAttributes, mode, narrowOffset, []byte(m.name), central)...)
		headers = append(headers, append(descriptor, header...))
		descriptor = nil
		if flags == hasDescriptor {
			descriptor = describeLate(m)
		}
		offset += int64(len(header)+len(descriptor)) + size
	}
	return headers, append(directory, endOfZip(int64(len(members)), offset, int64(len(directory)))...)
}

func describeLate(m member) []byte {
	if size := m.size; size < inZip64 {
		return fields([]byte("PK\x07\x08"), m.crc32, uint32(size), uint32(size))
	}
	return fields([]byte("PK\x07\x08"), m.crc32, m.size, m.size)
}

func endOfZip(members, directoryOffset, directoryBytes int64) (end []byte) {
	const firstDisk, disks, noComment = uint32(0), uint32(1), uint16(0)
	if directoryOffset >= inZip64 {
		const restBytes, version = int64(44), uint16(45)
		end = fields([]byte("PK\x06\x06"), restBytes, version, version, firstDisk, firstDisk, members, members, directoryBytes, directoryOffset,
			[]byte("PK\x06\x07"), firstDisk, directoryOffset+directoryBytes, disks)
	}
	return append(end, fields([]byte("PK\x05\x06"), firstDisk, uint16(members), uint16(members),
		uint32(directoryBytes), uint32(min(directoryOffset, inZip64)), noComment)...)
}

// versionFor returns the version of the format that a reader needs.
func versionFor(zip64 []byte) uint16 {
	if zip64 != nil {
		return 45
	}
	return 20
}

func dosTime(t time.Time) uint32 {
	return uint32((t.Year()-1980)<<25 | int(t.Month())<<21 | t.Day()<<16 | t.Hour()<<11 | t.Minute()<<5 | t.Second()/2)
}

// fields encodes values of fixed size, which cannot fail.
func fields(values ...any) (data []byte) {
	for _, v := range values {
		data, _ = binary.Append(data, binary.LittleEndian, v)
	}
	return data
}
