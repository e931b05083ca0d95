package client

import (
	"errors"
	"net/http"
	"strings"
	"unicode"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Caller is the authenticated client that has caused a run.
type Caller struct {
	// Subject is the name of the token, or "oidc:" and the subject of an OIDC token.
	Subject string `json:"subject"`
	// Tenant is empty unless the token was limited to one tenant.
	Tenant string   `json:"tenant,omitempty"`
	Roles  []string `json:"roles"`
}

func convertCaller(encoded wire.Caller) *Caller {
	if len(encoded) == 0 {
		return nil
	}
	caller := &Caller{Subject: string(encoded.GetSubject()), Tenant: string(encoded.GetTenant())}
	for role := range encoded.ListRoles() {
		caller.Roles = append(caller.Roles, string(role))
	}
	return caller
}

// SetToken replaces Config.Token for every request that has not been sent, retries included. Call it
// before an OIDC token expires. Open streams continue if the new token has the same tenant.
func (c *Client) SetToken(token string) error {
	if err := validateToken(token); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if *c.token.Load() == token { // A caller that sets it before each request must still get its refusal.
		return nil
	}
	c.token.Store(&token)
	for _, member := range c.nodes {
		member.mutex.Lock()
		if failure := member.failure.Load(); failure != nil {
			member.failure.CompareAndSwap(failure, member.replaceTokenRefusal(failure))
		}
		member.mutex.Unlock()
		member.wakeSender()
	}
	return nil
}

// replaceTokenRefusal takes the failure of a stream that was opened with an earlier token. Its refusal must end no call.
func (n *node) replaceTokenRefusal(failure *Error) *Error {
	if failure.Code != CodeUnauthenticated {
		return failure
	}
	return newError(CodeUnavailable, "node %s has not received the new token", n.url)
}

func validateToken(token string) error {
	if token == "" || strings.ContainsFunc(token, unicode.IsControl) {
		return errors.New("token is empty, or has a control character such as a line break")
	}
	return nil
}

func (c *Client) authorize(header http.Header) {
	header.Set("Authorization", "Bearer "+*c.token.Load())
}
