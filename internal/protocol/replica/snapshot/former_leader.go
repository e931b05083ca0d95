package snapshot

// A transfer outlives its sender's leadership, or else a large one would never finish while leaders change. That is
// safe within an epoch: a snapshot holds only committed entries, which every later leader has too. The receiver
// tells the new leader, which sends no other snapshot unless that is urgent. A former leader
// has no remedy for a blocked comparison, so it abandons such an upload.

import (
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepContinueUpload = probe.NewStep("replica.continue_upload_as_former_leader")

// EndLeadership keeps only the uploads whose snapshot is open. The Sender may then begin no other.
func (s *Sender) EndLeadership() {
	s.isFormer = true
	for _, peer := range s.peers {
		if peer.upload != nil && peer.upload.snapshot != nil {
			stepContinueUpload.Record()
		} else {
			peer.closeUpload()
			peer.endRetention()
		}
	}
}

// GetInheritedDownload describes a running download that began before term, or returns zeros.
func (r *Receiver) GetInheritedDownload(term uint64) (index, receivedBytes uint64) {
	if d := r.download; d != nil && d.term < term && d.silence.silentTicks <= ActiveUploadTicks {
		return d.index, d.receivedBytes
	}
	return 0, 0
}
