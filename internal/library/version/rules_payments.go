package version

// The rules of protocol 5 about payments and operators' decisions.
const (
	// EventEvidence refuses a resolution whose operator has not seen an event, or an earlier resolution, of its payment.
	EventEvidence Rule = Fifth
	// EscalatedEvents gives an operator each event that no module can take.
	EscalatedEvents Rule = Fifth
	// ConfirmedStatements ignores a statement's mark of a key once the gateway has confirmed that payment.
	ConfirmedStatements Rule = Fifth
	// LoggedJobCancellations names in the log each job that a handler has cancelled, so that its loss is reported.
	LoggedJobCancellations Rule = Fifth
	// HoldsWithoutGateway holds the jobs of a cluster without a gateway that a restore to an earlier cut has created at this protocol.
	HoldsWithoutGateway Rule = Fifth
	// KeptResendNotes lets a resend without a note keep the note of an earlier one.
	KeptResendNotes Rule = Fifth
	// CountedReturns counts the returns of applied payments apart from the others.
	CountedReturns Rule = Fifth
	// KeyFailureReviews moves an overdue payment to review if its look-ups fail while the gateway answers for another key.
	KeyFailureReviews Rule = Fifth
	// LaterGatewayPauses extends a pause of all gateways to those that have no outbox yet.
	LaterGatewayPauses Rule = Fifth
)
