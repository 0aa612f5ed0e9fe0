package wire

// A PartitionID names a partition, which is what one head, one fencing token and one log belong to.
// A crawl's id is a string, so the compiler keeps each from being used as the other.
//
// Every crawl has one partition so far, which is spelt like the crawl. Only the two functions below rely on that.
type PartitionID string

// FirstPartition returns the partition with which a crawl begins.
func FirstPartition(crawl string) PartitionID { return PartitionID(crawl) }

// Crawl returns the id of the crawl to which the partition belongs.
func (id PartitionID) Crawl() string { return string(id) }

// PartitionID is how to read Head.Partition, which the generated code can only make a string.
func (h *Head) PartitionID() PartitionID { return PartitionID(h.GetPartition()) }
