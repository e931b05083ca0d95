package clienttest

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// backgroundGroup is the placement group of the background calls, on partition 0. The call itself is on partition 1.
const backgroundGroup = "r00"

// Case is a transcript whose nodes are running, as its runner sees it.
type Case struct {
	Name string `json:"name"`
	Limits
	URLs                 []string `json:"urls"`
	CertificateAuthority string   `json:"certificate_authority"`
	ControlURL           string   `json:"control_url"`
	IsQuery              bool     `json:"is_query"`
	IsBatch              bool     `json:"is_batch"`
	// NeedsHTTP is true if the transcript has no equivalent on a stream.
	NeedsHTTP         bool               `json:"-"`
	CommandID         client.CommandID   `json:"command_id,omitzero"`
	Request           string             `json:"request"`
	BackgroundIDs     []client.CommandID `json:"background_ids"`
	BackgroundRequest string             `json:"background_request"`

	*judge
	servers                 []*httptest.Server
	areCertificatesReplaced atomic.Bool
}

// StartCases starts the nodes of each transcript in directory, on loopback.
func StartCases(directory string) (cases []*Case, err error) {
	transcripts, err := loadTranscripts(directory)
	certificates := newCertificateSet()
	for _, transcript := range transcripts {
		cases = append(cases, startCase(transcript, certificates))
	}
	return cases, err
}

func startCase(transcript Transcript, certificates certificateSet) *Case {
	c := &Case{
		Name: transcript.Name, Limits: transcript.Limits, CertificateAuthority: certificates.authorityPEM,
		IsQuery: transcript.IsQuery, IsBatch: transcript.IsBatch,
		NeedsHTTP: slices.ContainsFunc(transcript.Attempts, func(attempt Attempt) bool { return attempt.IsIndirect }),
		Request:   schematest.ClaimJSON, BackgroundRequest: strings.Replace(schematest.ClaimJSON, "r01", backgroundGroup, 1), BackgroundIDs: []client.CommandID{},
		judge: &judge{transcript: transcript, backgroundReady: make(chan struct{}), backgroundAttemptCounts: map[client.CommandID]int{}},
	}
	if transcript.IsQuery {
		c.Request = `{"member_id": "r01/M17"}`
	}
	if transcript.HasID {
		c.CommandID = mustSucceed(client.DeriveCommandID(c.Name, time.Now().Add(-time.Second)))
		c.callerID = c.CommandID
	}
	for index := range transcript.BackgroundCallCount {
		c.BackgroundIDs = append(c.BackgroundIDs, mustSucceed(client.DeriveCommandID(fmt.Sprint(index), time.Now())))
	}
	if transcript.BackgroundCallCount == 0 {
		close(c.backgroundReady)
	}
	if transcript.Nodes == nil {
		transcript.Nodes = []string{"good", "good", "good"}
	}
	for index, kind := range transcript.Nodes {
		c.startNode(index, kind, certificates)
	}
	control := httptest.NewServer(http.HandlerFunc(c.serveControl))
	c.ControlURL, c.servers = control.URL, append(c.servers, control)
	return c
}

func (c *Case) startNode(index int, kind string, certificates certificateSet) {
	server := httptest.NewUnstartedServer((&node{c, index}).newHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetHTTP2(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	if certificate, hasTLS := certificates.byKind[kind]; hasTLS {
		server.Listener = tls.NewListener(server.Listener, &tls.Config{
			NextProtos: []string{"h2", "http/1.1"}, SessionTicketsDisabled: true,
			// Without a certificate the handshake fails. Unlike a closed port, this one cannot pass to another program.
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				if c.areCertificatesReplaced.Load() {
					return certificates.byKind["untrusted"], nil
				}
				return certificate, nil
			},
		})
	}
	server.Start()
	scheme := "https://"
	if kind == "plaintext" || kind == "expects_https" {
		scheme = "http://"
	}
	c.URLs, c.servers = append(c.URLs, scheme+server.Listener.Addr().String()), append(c.servers, server)
}

func (c *Case) replaceCertificates() {
	c.areCertificatesReplaced.Store(true)
	for _, server := range c.servers[:len(c.URLs)] {
		server.CloseClientConnections()
	}
}

// GetReady returns a channel that is closed once the call may begin.
func (c *Case) GetReady() <-chan struct{} { return c.backgroundReady }

func (c *Case) serveControl(w http.ResponseWriter, request *http.Request) {
	var report Report
	if request.URL.Path == "/ready" {
		select {
		case <-c.GetReady():
		case <-request.Context().Done():
		}
	} else if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else {
		fmt.Fprint(w, strings.Join(c.ListViolations(report), "\n"))
	}
}

// Close stops the nodes.
func (c *Case) Close() {
	for _, server := range c.servers {
		server.CloseClientConnections()
		server.Close()
	}
}
