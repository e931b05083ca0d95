package config

// MaxTotalPartitionCount bounds the root partitions and the added ones together. A partition that has been split still counts.
const MaxTotalPartitionCount = 2 * MaxPartitionCount

// GetTotalPartitionCount returns the number of partitions that have a group when the cluster is created.
// The control group records those that are added later.
func (c *Cluster) GetTotalPartitionCount() int {
	return c.Placement.RootPartitionCount + c.AddedPartitionCount
}
