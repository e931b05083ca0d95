# A moved effect escaped a lost pause

**Found by** a model, by reading. It was shown in a Go test, and not on real processes, so it has no script.

**How it showed.** Lost history had moved an effect to a second gateway, and an operator had paused that gateway. After the loss, the effect had its first gateway again, and was paid there when the hold ended.

**Cause.** A release applied only the pauses of its own gateway.

**Fix.** It also applies another gateway's pause from between the end of the kept history and the cold start, unless a resume has followed. The lost module version is unknown, so this does not depend on whether an effect has moved.
A pause in the kept history, or during the hold, still covers only its gateway.

**Cost.** After a lost pause, each gateway needs a `resume`.

**Test.** `TestLostPauseOfAnotherGatewayStopsAMovedEffect` in `internal/protocol/partition` fails without the fix.
