package reference

// From protocol 4, the receipt of a change names the entry that decided it. A restore or a cold start can keep that entry, and
// lose any later step of the publication, also on the owner. A partition that has had a cold start therefore serves nothing
// until it has activated the version that the owner had decided by then. It learns that version from the batches with which
// it compares their channel, and the publication resumes by itself once the channels are confirmed.
//
// A partition without a cold start never waits: it had activated the version before any receipt was issued.
// Discarding the receipt instead was rejected, since the change is still published, and a retry must return its first receipt.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

// AwaitsVersion reports whether the partition lacks a version that may have a receipt.
func AwaitsVersion(metadata *corepb.Metadata) bool {
	return metadata.AwaitedReferenceVersion > metadata.References.GetVersion()
}

// GetDecidedVersion returns the value of ChannelBatch.decided_reference_version.
func (p *Publisher) GetDecidedVersion() uint64 {
	switch references := p.metadata.References; {
	case references == nil || !version.AwaitedReferences.AppliesAt(p.metadata.Version) || p.partition != p.getOwner():
		return 0
	case references.IsStaged:
		return references.Version + 1
	default:
		return references.Version
	}
}

// AwaitOwnVersion follows a cold start. It affects only the owner.
func (p *Publisher) AwaitOwnVersion() {
	p.metadata.AwaitedReferenceVersion = max(p.metadata.AwaitedReferenceVersion, p.GetDecidedVersion())
}

// AwaitOwnerVersion precedes the application of batch. The owner's protocol decides, since this partition may have lost the upgrade.
func (p *Publisher) AwaitOwnerVersion(batch *corepb.ChannelBatch) {
	sender := group.ID(batch.Sender)
	if !AwaitsVersion(p.metadata) && p.channels.GetComparisonStage(sender) == channels.StageConfirmed ||
		sender == p.partition || sender != p.getOwner() {
		return
	}
	// Batches of one epoch arrive in any order. In a later epoch the owner may have lost the decision, which is then never published.
	ownerEpoch := p.channels.GetChannel(sender).GetPeerEpoch()
	if batch.SenderEpoch > ownerEpoch || batch.SenderEpoch == ownerEpoch && batch.DecidedReferenceVersion > p.metadata.AwaitedReferenceVersion {
		p.metadata.AwaitedReferenceVersion = batch.DecidedReferenceVersion
	}
}
