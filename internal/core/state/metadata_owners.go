package state

// ClassifyMetadataField returns the Classification of a field of corepb.Metadata, by its name in core.proto.
// The partition owns every field. TestEveryMetadataFieldIsClassified requires one for each.
func ClassifyMetadataField(name string) (_ Classification, found bool) {
	classification, found := metadataFields[name]
	return classification, found
}

var metadataFields = map[string]Classification{
	// A child takes the later or stricter of its parent's value and its own.
	"version":                    inherited,
	"log_unix_nanos":             inherited,
	"run_unix_nanos":             inherited,
	"command_seed":               inherited,
	"floor_unix_nanos":           inherited,
	"dedup_retention_nanos":      inherited,
	"peer_fence_unix_nanos":      inherited,
	"admitted_epoch":             inherited,
	"accepted_loss_epoch":        inherited,
	"reconcile_since_unix_nanos": inherited,
	"hold_upgrade_unix_nanos":    inherited,
	"has_earlier_protocol_loss":  inherited,
	"references":                 inherited,
	"awaited_reference_version":  inherited,
	"awaited_cursor":             inherited,
	// It also drives the matching of the partition's own losses, so a child stores its parent's separately.
	"fence_unix_nanos": inherited,
	// The floors are inherited. A pass begins again, and the marks are recounted.
	"expiries": inherited,

	// These describe the dedup records that a child has received.
	"collected_unix_nanos":      derivedFromTotals,
	"dedup_record_count":        derivedFromTotals,
	"dedup_collection":          derivedFromTotals,
	"newest_dedup_unix_nanos":   derivedFromTotals,
	"period_dedup_record_count": derivedFromTotals,

	// The log, the ledger and their checks. A parent that has read a corrupt value must not be split.
	"tree_size":                kept,
	"archive":                  kept,
	"output_digest":            kept,
	"membership_count":         kept,
	"parent_tree_size":         kept,
	"parent_root":              kept,
	"term":                     kept,
	"term_last_index":          kept,
	"round_trip_millis":        kept,
	"has_read_corrupt_value":   kept,
	"last_attempt_number":      kept,
	"finished_keys_unix_nanos": kept,

	// The send queue stays, with its throttles.
	"sends":             kept,
	"send_waits":        kept,
	"forwarded_sends":   kept,
	"reported_backlogs": kept,
	"peer_backlogs":     kept,
	"run_debts":         kept,
	"job_cancellations": kept,
}
