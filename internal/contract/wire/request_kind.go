package wire

// IsWrite reports whether the request may take effect without an answer. An operation that is not listed here does.
func (x *Request) IsWrite() bool {
	switch x.Operation.(type) {
	case *Request_Query, *Request_Proof, *Request_FindReceipt, *Request_Root, *Request_PartitionStatus, *Request_ListEffects,
		*Request_TraceEffects, *Request_FindDecidedLeaf, *Request_FindEffectKey, *Request_ListFailedSends, *Request_ListJobs, *Request_Feed:
		return false
	default:
		return true
	}
}
