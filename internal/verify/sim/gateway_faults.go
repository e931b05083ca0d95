package sim

import (
	"hash/crc32"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// changeCredential loses replies, and meanwhile gives the nodes a new credential, each at its own time.
func (n *nemesis) changeCredential(target *machine) bool {
	credentialIndex := target.credentialIndex + 1
	for _, m := range n.machines {
		n.scheduleRepair(func() { m.credentialIndex = credentialIndex })
	}
	n.Schedule(n.drawDuration(time.Second), func() { target.credentialIndex = credentialIndex })
	return changeGateway(func(g *gatewaystub.Settings) { g.DropResponsePercent = 70 })(n, target)
}

// answerUnclearly has a proxy answer calls with status 200, and pass none to the bank.
func (n *nemesis) answerUnclearly(*machine) bool {
	body := []byte(drawElement(n.random, "<html>Down for maintenance</html>", `{"status":"refused"}`, ""))
	return n.interceptGatewayCalls(func(executor.Call) *executor.Reply {
		return &executor.Reply{Status: http.StatusOK, Body: body}
	})
}

// failSomeIntents fails every send of a third of the keys.
func (n *nemesis) failSomeIntents(*machine) bool {
	status := drawElement(n.random, http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusInternalServerError)
	return n.interceptGatewayCalls(func(call executor.Call) *executor.Reply {
		if call.IsLookup || crc32.ChecksumIEEE([]byte(call.Key))%3 != 0 {
			return nil
		}
		return &executor.Reply{Status: status}
	})
}

func (n *nemesis) interceptGatewayCalls(intercept func(executor.Call) *executor.Reply) bool {
	n.gateway.InterceptCall = intercept
	n.scheduleRepair(func() { n.gateway.InterceptCall = nil })
	return true
}
