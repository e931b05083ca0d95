package audit

// HasCertified reports whether s is the authority that signed the founding membership of partition 0.
func (s *Signer) HasCertified(signedMembership string) bool {
	root, err := ParseTrustRoot(s.GetVerifierKey())
	if err == nil {
		_, err = root.verifyChain([]string{signedMembership}, 0)
	}
	return err == nil
}
