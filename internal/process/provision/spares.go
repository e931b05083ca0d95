package provision

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// CertifySpares returns the argument of AdministrationRequest.add_spares for the answer to propose_spares.
func CertifySpares(authority *audit.Signer, proposal *wire.SpareList) (*wire.SpareList, error) {
	if !authority.HasCertified(proposal.GetFirstMembership()) {
		return nil, errors.New("the audit authority's key has not signed this cluster's memberships")
	}
	certified := &wire.SpareList{}
	for index, spare := range proposal.Spares {
		// The authority signs nothing but a founding membership, whatever the cluster proposes.
		membership, err := audit.ParseMembership(spare.Membership)
		if err == nil && membership.Parent != (audit.Hash{}) {
			err = errors.New("membership has a parent")
		}
		if err != nil {
			return nil, fmt.Errorf("spares[%d]: %w", index, err)
		}
		certified.Spares = append(certified.Spares, &wire.Spare{Target: spare.Target, Membership: audit.JoinNote(spare.Membership, authority.Sign(spare.Membership))})
	}
	return certified, nil
}
