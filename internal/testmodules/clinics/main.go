// Command clinics is a module that records who has caused each of its runs.
package main

import (
	"strings"
	"time"

	"github.com/nivara-health/quorate/sdk"
)

type request struct {
	ClinicID string `quorate:"1,clinic_id"`
}

type referralRequest struct {
	From request `quorate:"1,from"`
	To   request `quorate:"2,to"`
}

type visitLog struct {
	sdk.UnknownFields
	Runs []string `quorate:"1,runs,optional"`
}

var (
	clinics   = sdk.NewEntityType("clinic")
	visitLogs = sdk.NewRecord[visitLog](clinics, "log")
	notices   = sdk.NewEffect[request](clinics, "clinic_notice", "bank")
	note      = sdk.NewTarget[request]("clinics", "note")
	approve   = sdk.NewTarget[request]("clinics", "approve")
	reminders = sdk.NewTimer(clinics, "reminder", note)
	clinic    = clinics.Declare("{clinic_id}", visitLogs.Declare())
)

func recordRun(ctx *sdk.Context, clinicID, name string) visitLog {
	caller := ctx.GetCaller()
	log, _ := visitLogs.Get(ctx, clinicID)
	log.Runs = append(log.Runs, name+" "+caller.Subject+" "+caller.Tenant+" "+strings.Join(caller.Roles, ","))
	visitLogs.Put(ctx, clinicID, log)
	return log
}

func newRecordingCommand(name string) sdk.Handler {
	return sdk.Command(name, func(ctx *sdk.Context, r request) (visitLog, error) { return recordRun(ctx, r.ClinicID, name), nil }, clinic)
}

func referPatient(ctx *sdk.Context, referral referralRequest) (visitLog, error) {
	note.Send(ctx, referral.To)
	reminders.Set(ctx, referral.From.ClinicID, "", ctx.Now().Add(time.Millisecond), referral.From)
	notices.Emit(ctx, referral.From.ClinicID, referral.To.ClinicID, referral.From)
	return recordRun(ctx, referral.From.ClinicID, "refer"), nil
}

func requestApproval(ctx *sdk.Context, r request) (sdk.Empty, error) {
	approve.Send(ctx, r)
	return sdk.Empty{}, nil
}

func getLog(ctx *sdk.Context, r request) (visitLog, error) {
	log, _ := visitLogs.Get(ctx, r.ClinicID)
	return log, nil
}

func recordNotice(ctx *sdk.Context, result sdk.EffectResult[request]) error {
	recordRun(ctx, result.Payload.ClinicID, "callback")
	return nil
}

var module = &sdk.Module{
	Name:        "clinics",
	EntityTypes: []*sdk.EntityType{clinics},
	Targets:     []sdk.AnyTarget{note, approve},
	Handlers: []sdk.Handler{
		sdk.Command("refer", referPatient, clinics.Declare("{from.clinic_id}")).RequireTenant("from.clinic_id"),
		newRecordingCommand("note"),
		newRecordingCommand("approve").RequireTenant("{clinic_id}").RequireRole("clinics:approver"),
		sdk.Command("request_approval", requestApproval, clinic).RequireTenant("clinic_id"),
		sdk.Query("get_log", getLog, clinic).RequireTenant("clinic_id"),
		notices.Callback("record_notice", recordNotice),
	},
}

func init() { sdk.Register(module) }

func main() {}
