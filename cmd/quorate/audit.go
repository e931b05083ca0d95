package main

type auditCommand struct {
	Verify  auditVerifyCommand  `cmd:"" help:"Verify a proof offline. Exits with 0 only if it is valid."`
	Proof   auditProofCommand   `cmd:"" help:"Print the proof of a receipt, or of a command ID and its home entity."`
	Receipt auditReceiptCommand `cmd:"" help:"Print the receipt of a command ID and its home entity."`
	Reads   auditReadsCommand   `cmd:"" help:"List who has read what, and when, from the archive."`
	Replay  auditReplayCommand  `cmd:"" help:"Execute the archived history again and compare it, or try a new version on it."`
}
