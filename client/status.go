package client

import "encoding/json"

// MarshalJSON omits the report of a partition that did not answer, so that an unknown count cannot be read as 0.
func (p PartitionStatus) MarshalJSON() ([]byte, error) {
	if p.Error != "" {
		return json.Marshal(map[string]any{"id": p.ID, "leader": p.Leader, "replicas": p.Replicas, "serving": false, "error": p.Error})
	}
	type allFields PartitionStatus
	return json.Marshal(allFields(p))
}

// CountDownNodes counts the nodes whose Liveness is LivenessDown.
func (s *Status) CountDownNodes() (count int) {
	for _, node := range s.Nodes {
		if node.Liveness == LivenessDown {
			count++
		}
	}
	return count
}
