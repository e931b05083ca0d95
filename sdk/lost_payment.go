package sdk

// LostPayment is a request that the gateway applied, and that the cluster's
// history lacks or has with another payload, as after a restore.
type LostPayment[Payload any] struct {
	// Key is the idempotency key that the gateway received.
	Key string `quorate:"1,key"`
	// Payload is what the gateway applied.
	Payload Payload `quorate:"2,payload"`
}

// LostPaymentResult decides what becomes of the effect's held intents: those, of
// any entity, that were emitted after the loss and before the handler ran.
type LostPaymentResult struct {
	// SendsHeld is false to decline them without a call to the gateway, since they
	// may pay for the same things under another key. Their callbacks then run.
	// Set it only if whatever the lost payment covered would get the same key again.
	SendsHeld bool `quorate:"1,sends_held"`
	// ReplacesEarlier says that the lost payment may have replaced an intent that the lost history had declined.
	// The entity's pending intents are then never sent without an operator. It is implied unless SendsHeld is set.
	ReplacesEarlier bool `quorate:"2,replaces_earlier"`
}

// LostPaymentHandler declares the handler that books a lost payment of the
// effect, so that the module never pays for the same things again.
//
// It commits once for each lost payment, before the gateway is called again. It may
// access only entity, whose templates name fields as in "{payload.provider_id}".
// While it returns an error, or if the effect has no such handler, payments are
// held until the same intent is emitted again or an operator decides.
func (e *Effect[Payload]) LostPaymentHandler(
	name string, function func(*Context, LostPayment[Payload]) (LostPaymentResult, error), entity EntityDeclaration,
) Handler {
	handler := Command(name, function, entity).HideFromClients()
	handler.effectName = e.compiled.Name
	return handler
}
