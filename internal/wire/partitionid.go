package wire

import (
	"strconv"
	"strings"
)

// AllBuckets is how many buckets the registered domains fall into. Each part of a divided crawl owns a range of them.
const AllBuckets = 1024

// A PartitionID names a partition, which is what one head, one fencing token and one log belong to.
// A crawl's id is a string, so the compiler keeps each from being used as the other.
//
// A crawl's first partition is spelt like the crawl. If the crawl is divided, that is its root, and its parts are CRAWL.1, CRAWL.2 and so on.
// Wherever a message about holding, committing, slots, hosts or lending has a field "crawl", that has a PartitionID.
type PartitionID string

// FirstPartition returns the partition with which a crawl begins.
func FirstPartition(crawl string) PartitionID { return PartitionID(crawl) }

// PartID names a part of a divided crawl. Parts are numbered from 1.
func PartID(crawl string, number int) PartitionID {
	return PartitionID(crawl + "." + strconv.Itoa(number))
}

// Crawl returns the id of the crawl to which the partition belongs.
func (id PartitionID) Crawl() string {
	crawl, _, _ := strings.Cut(string(id), ".")
	return crawl
}

// Number is that of a part, and zero for a crawl's first partition.
func (id PartitionID) Number() int {
	_, digits, isPart := strings.Cut(string(id), ".")
	if !isPart {
		return 0
	}
	number, _ := strconv.Atoi(digits)
	return number
}

// IsPart reports whether the partition is a part of a divided crawl.
func (id PartitionID) IsPart() bool { return id.Number() > 0 }

// PartitionID is how to read Head.Partition, which the generated code can only make a string.
func (h *Head) PartitionID() PartitionID { return PartitionID(h.GetPartition()) }

// Has reports whether a bucket lies in the range.
func (b *Buckets) Has(bucket int) bool {
	return int(b.GetFirst()) <= bucket && bucket < int(b.GetEnd())
}
