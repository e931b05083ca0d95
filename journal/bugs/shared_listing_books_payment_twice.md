# A payment in flight was reported as lost by a gateway that shares a listing

**Found by** a model tester.

**How it showed.** Two gateways had one `list_url`. After an ordinary cold start, a wire in flight made the hold manual, and the other gateway's lost-payment handler booked it beside its callback.

**Cause.** An intent with the same key and body at another gateway always counted as another body, because lost history may have paid before an effect moved.

**Fix.** That holds only for an intent that was emitted after the loss. One of the kept history has always had its gateway, so it accounts for the payment. If the two `list_url`s differ, the key is still marked, and the intent needs review unless its look-up finds it applied.

**Test.** `TestKeptIntentOfAnotherGatewayIsNoLostPayment` in `internal/protocol/matching`.
