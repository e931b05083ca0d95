package node

import "github.com/nivara-health/quorate/internal/contract/wire"

// findReceipt asks the command's home. Past the dedup retention, the home of a transaction knows only
// the partition and the index of the deciding leaf, and that partition then rebuilds the receipt.
func (n *Node) findReceipt(request *wire.Request, respond func(*wire.Response)) {
	operation, tag := request.GetFindReceipt(), request.Tag
	request.Group = uint32(n.config.Cluster.Placement.GetPartition(operation.GetHome()))
	n.routeAfterArchiveCheck(request, func(found *wire.Response) {
		if found.Receipt == nil || found.Receipt.TreeSize != 0 {
			respond(found)
			return
		}
		lookup := &wire.ReceiptRequest{CommandId: found.Receipt.CommandId, DeciderLeafIndex: found.Receipt.LeafIndex}
		next := &wire.Request{Tag: tag, Group: found.Receipt.Partition, Operation: &wire.Request_FindReceipt{FindReceipt: lookup}}
		n.routeAfterArchiveCheck(next, func(response *wire.Response) {
			response.IsHomeUnverified = found.IsHomeUnverified
			respond(response)
		})
	})
}
