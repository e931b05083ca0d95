package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/nivara-health/quorate/client"
)

// maxDocumentBytes exceeds the largest proof, request and result.
const maxDocumentBytes = 64 << 20

type auditVerifyCommand struct {
	TrustRoot string `required:"" placeholder:"FILE" help:"The trust-root file that was written when the cluster was created."`
	Request   string `placeholder:"FILE" help:"Also confirm that this JSON request is the one in the leaf."`
	Result    string `placeholder:"FILE" help:"Also confirm this JSON result, or this whole response with its receipt. Needs --request."`
	ProofFile string `arg:"" help:"The proof, or - for standard input."`
}

func (c *auditVerifyCommand) Run() error {
	if c.Result != "" && c.Request == "" {
		return newUsageError("--result needs --request, which identifies the command")
	}
	trustRoot, trustRootErr := client.LoadTrustRoot(c.TrustRoot)
	document, proofErr := readDocument(c.ProofFile)
	request, requestErr := readDocument(c.Request)
	result, resultErr := readDocument(c.Result)
	if err := errors.Join(trustRootErr, proofErr, requestErr, resultErr); err != nil {
		return err
	}
	proof, err := client.ParseProof(document)
	if err != nil {
		return err
	}
	var report struct {
		Valid bool `json:"valid"`
		*client.VerifiedProof
		Command          string `json:"command,omitempty"`
		RequestConfirmed bool   `json:"request_confirmed"`
		ResultConfirmed  bool   `json:"result_confirmed"`
	}
	if report.VerifiedProof, err = trustRoot.Verify(proof); err != nil {
		return fmt.Errorf("the proof is not valid: %w", err)
	}
	if request != nil {
		if report.Command, err = report.ConfirmContent(request, result); err != nil {
			return err
		}
	}
	report.Valid, report.RequestConfirmed, report.ResultConfirmed = true, request != nil, result != nil
	return printJSON(report)
}

// readDocument returns the content of the file at path, or of standard input for "-". It is nil only if path is empty.
func readDocument(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	content, err := io.ReadAll(io.LimitReader(file, maxDocumentBytes+1))
	if err == nil && (len(content) == 0 || len(content) > maxDocumentBytes) {
		err = fmt.Errorf("%s is empty or has more than %d bytes", path, maxDocumentBytes)
	}
	return content, err
}

type auditReceiptCommand struct {
	clientFlags
	ID   client.CommandID `required:"" placeholder:"UUID" help:"The command ID."`
	Home string           `required:"" placeholder:"TYPE:ID" help:"The command's home entity, such as member:r05/M17."`
}

func (c *auditReceiptCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		receipt, err := findReceipt(ctx, clusterClient, c.ID, c.Home)
		if err != nil {
			return err
		}
		return printJSON(receipt)
	})
}

func findReceipt(ctx context.Context, clusterClient *client.Client, id client.CommandID, home string) (*client.Receipt, error) {
	receipt, err := clusterClient.FindReceipt(ctx, id, home)
	if err == nil && receipt.IsHomeUnverified {
		fmt.Fprintln(os.Stderr, "The archive has lost this command's entry, so only its ID is verified, and not --home. "+
			"Confirm its request with 'quorate audit verify --request'.")
	}
	return receipt, err
}

type auditProofCommand struct {
	clientFlags
	ID          client.CommandID `placeholder:"UUID" help:"The command ID, instead of a receipt."`
	Home        string           `placeholder:"TYPE:ID" help:"The home entity of --id, such as member:r05/M17."`
	ReceiptFile string           `arg:"" optional:"" help:"A receipt or a response that contains one, or - for standard input."`
}

func (c *auditProofCommand) Run(ctx context.Context) error {
	if hasFile := c.ReceiptFile != ""; hasFile == !c.ID.IsZero() || hasFile == (c.Home != "") {
		return newUsageError("expected either a receipt file, or --id and --home")
	}
	return c.useClient(func(clusterClient *client.Client) error {
		receipt, err := c.getReceipt(ctx, clusterClient)
		if err != nil {
			return err
		}
		proof, err := clusterClient.GetProof(ctx, *receipt)
		if err != nil {
			return err
		}
		if err := proof.Verify(*receipt); err != nil {
			return fmt.Errorf("the partition's history does not contain this receipt: %w", err)
		}
		return printJSON(proof)
	})
}

func (c *auditProofCommand) getReceipt(ctx context.Context, clusterClient *client.Client) (*client.Receipt, error) {
	if c.ReceiptFile == "" {
		return findReceipt(ctx, clusterClient, c.ID, c.Home)
	}
	content, err := readDocument(c.ReceiptFile)
	if err != nil {
		return nil, err
	}
	// The fields of a bare receipt and of a response's receipt fill the same value.
	var document struct {
		client.Receipt
		Nested *client.Receipt `json:"receipt"`
	}
	document.Nested = &document.Receipt
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &document); err != nil {
		return nil, fmt.Errorf("parse the receipt in %s: %w", c.ReceiptFile, err)
	}
	if document.TreeSize == 0 {
		return nil, fmt.Errorf("%s contains no receipt", c.ReceiptFile)
	}
	return &document.Receipt, nil
}
