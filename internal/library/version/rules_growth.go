package version

// SparePartitions lets the control group add partitions to a running cluster.
const SparePartitions Rule = Sixth
