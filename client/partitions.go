package client

import "context"

// PartitionList is the answer to GET /v1/partitions.
type PartitionList struct {
	// Partitions are in ascending order of ID.
	Partitions []PartitionSummary `json:"partitions"`
}

// PartitionState says whether a partition admits commands.
type PartitionState string

// The states of a partition. It is PartitionUnknown if no leader has answered.
const (
	PartitionServing    PartitionState = "serving"
	PartitionNotServing PartitionState = "not_serving"
	PartitionHalted     PartitionState = "halted"
	PartitionUnknown    PartitionState = "unknown"
)

// PartitionSummary is one partition of a PartitionList.
type PartitionSummary struct {
	ID    int            `json:"id"`
	State PartitionState `json:"state"`
	// Error is set for PartitionUnknown, and Leader otherwise.
	Error  string `json:"error,omitempty"`
	Leader string `json:"leader,omitempty"`
	// Load is nil for PartitionUnknown, and if the leader runs a release that measures none.
	Load *PartitionLoad `json:"load,omitempty"`
}

// PartitionLoad is measured by the leader. Rates are per second, over the last 2.5 to 5 s.
type PartitionLoad struct {
	// CommandRate is the sum of the commands whose handler has run on this partition, and of those that another has decided.
	CommandRate      float64 `json:"command_rate"`
	DecidedRate      float64 `json:"decided_rate"`
	ParticipatedRate float64 `json:"participated_rate"`
	EffectResultRate float64 `json:"effect_result_rate"`
	// QueryRate counts the queries that the leader has run alone.
	QueryRate float64 `json:"query_rate"`
	// BusyShare is the share of the time in which the partition has executed those. It does so serially.
	BusyShare float64 `json:"busy_share"`
	IsHot     bool    `json:"is_hot"`
	// StoredBytes estimates the size of one replica on disk, without its log and its most recent writes.
	StoredBytes uint64 `json:"stored_bytes"`
	// BusiestEntities has up to five, the busiest first.
	BusiestEntities []EntityLoad `json:"busiest_entities"`
}

// EntityLoad is an entity that many commands write.
type EntityLoad struct {
	Type string `json:"type"`
	// ID is empty unless the token has the role admin.
	ID string `json:"id,omitempty"`
	// CommandRate is a lower bound, and Share its part of the partition's CommandRate.
	CommandRate float64 `json:"command_rate"`
	Share       float64 `json:"share"`
}

// HotPartition describes a partition that is near its limit.
type HotPartition struct {
	// BusyShare is that of PartitionLoad.
	BusyShare float64 `json:"busy_share"`
	// BusiestEntityShare of its commands write one entity.
	BusiestEntityShare float64 `json:"busiest_entity_share"`
}

// ListPartitions returns each partition's state, load and size. It needs the role monitor.
func (c *Client) ListPartitions(ctx context.Context) (*PartitionList, error) {
	return fetchDocument[PartitionList](ctx, c, "", "/v1/partitions")
}
