-- The claims module for PostgreSQL. A command is one function call.
-- This file is a Go template: .Fees is the fee schedule as JSON, and .HasLedgerRow selects the ledger's form.
-- The append-only form takes no lock on a provider, and so cannot net an overpayment against the next payout.
-- Like rules.go, it omits the validation of IDs and dates, and the case folding of claim IDs.

CREATE TYPE answer AS (
  sequence int, rejection text,
  allowed bigint, deductible bigint, coinsurance bigint, plan_paid bigint, contractual bigint
);

CREATE TABLE members (
  member_id text PRIMARY KEY,
  deductible bigint, coinsurance_percent bigint, out_of_pocket_max bigint, coverage_start date, coverage_end date,
  sequence int DEFAULT 0,
  -- One element for each calendar year of coverage.
  deductible_met bigint[], out_of_pocket bigint[]
) WITH (fillfactor = 70);

CREATE TABLE providers (
  provider_id text PRIMARY KEY, bank_account text,
  claim_count bigint DEFAULT 0, payable bigint DEFAULT 0, issued bigint DEFAULT 0,
  settled bigint DEFAULT 0, failed bigint DEFAULT 0, overpayment bigint DEFAULT 0
) WITH (fillfactor = 50);

CREATE TABLE ledger_entries (
  provider_id text, claim_count bigint, payable bigint, issued bigint, settled bigint, failed bigint, overpayment bigint
);
CREATE INDEX ON ledger_entries (provider_id);

CREATE TABLE claims (
  member_id text, claim_id text, provider_id text, year_index int, is_reversed boolean, amounts answer,
  PRIMARY KEY (member_id, claim_id)
);

CREATE TABLE commands (command_id uuid PRIMARY KEY, result answer) WITH (autovacuum_vacuum_scale_factor = 0.1);

-- Every row is deleted soon, so vacuum follows the number of dead rows and not the size.
CREATE TABLE outbox (
  command_id uuid PRIMARY KEY, claim_id text, member_id text, provider_id text, bank_account text, amount bigint
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 50000, vacuum_truncate = off);

CREATE FUNCTION post_to_ledger(
  the_provider_id text, added_claim_count bigint, added_payable bigint, added_issued bigint,
  added_settled bigint, added_failed bigint, added_overpayment bigint
) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
{{- if .HasLedgerRow}}
  UPDATE providers SET claim_count = claim_count + added_claim_count, payable = payable + added_payable,
    issued = issued + added_issued, settled = settled + added_settled, failed = failed + added_failed,
    overpayment = overpayment + added_overpayment
  WHERE provider_id = the_provider_id;
{{- else}}
  INSERT INTO ledger_entries
  VALUES (the_provider_id, added_claim_count, added_payable, added_issued, added_settled, added_failed, added_overpayment);
{{- end}}
  RETURN FOUND;
END $$;

CREATE FUNCTION submit_claim(
  the_command_id uuid, the_member_id text, the_claim_id text, the_provider_id text, service_date date, codes text[], billed bigint[]
) RETURNS answer LANGUAGE plpgsql AS $$
DECLARE
  member members;
  result answer;
  account text;
  year_index int;
  fee bigint;
  allowed_total bigint := 0;
  billed_total bigint := 0;
  remaining bigint;
  recovered bigint := 0;
  is_posted boolean;
BEGIN
  SELECT * INTO member FROM members WHERE member_id = the_member_id FOR NO KEY UPDATE;
  IF NOT FOUND THEN
    RETURN (0, 'unknown_member', 0, 0, 0, 0, 0)::answer;
  END IF;
  SELECT (c.result).* INTO result FROM commands c WHERE command_id = the_command_id;
  IF FOUND THEN
    RETURN result;
  END IF;

  result := (member.sequence + 1, '', 0, 0, 0, 0, 0)::answer;
  SELECT bank_account INTO account FROM providers WHERE provider_id = the_provider_id;
  FOR line IN 1 .. cardinality(codes) LOOP
    fee := ('{{.Fees}}'::jsonb -> codes[line])::bigint;
    IF fee IS NULL THEN
      fee := ('{{.Fees}}'::jsonb -> regexp_replace(codes[line], '(-[^-][^-])+$', ''))::bigint;
      EXIT WHEN fee IS NULL;
    END IF;
    allowed_total := allowed_total + least(billed[line], fee);
    billed_total := billed_total + billed[line];
  END LOOP;
  IF fee IS NULL THEN
    result.rejection := 'unknown_procedure';
  ELSIF account IS NULL THEN
    result.rejection := 'unknown_provider';
  ELSIF service_date NOT BETWEEN member.coverage_start AND member.coverage_end THEN
    result.rejection := 'not_covered';
  ELSE
    result.allowed := allowed_total;
    result.contractual := billed_total - allowed_total;
    year_index := date_part('year', service_date) - date_part('year', member.coverage_start) + 1;
    remaining := greatest(0, member.out_of_pocket_max - member.out_of_pocket[year_index]);
    result.deductible := least(result.allowed, greatest(0, member.deductible - member.deductible_met[year_index]));
    result.coinsurance := (result.allowed - result.deductible) * member.coinsurance_percent / 100;
    result.deductible := least(result.deductible, remaining);
    result.coinsurance := least(result.coinsurance, remaining - result.deductible);
    result.plan_paid := result.allowed - result.deductible - result.coinsurance;

    INSERT INTO claims VALUES (the_member_id, the_claim_id, the_provider_id, year_index, false, result) ON CONFLICT DO NOTHING;
    IF FOUND THEN
      member.deductible_met[year_index] := member.deductible_met[year_index] + result.deductible;
      member.out_of_pocket[year_index] := member.out_of_pocket[year_index] + result.deductible + result.coinsurance;
    ELSE
      result := (result.sequence, 'duplicate_claim', 0, 0, 0, 0, 0)::answer;
    END IF;
  END IF;
  UPDATE members SET sequence = result.sequence, deductible_met = member.deductible_met, out_of_pocket = member.out_of_pocket
  WHERE member_id = the_member_id;
  INSERT INTO commands VALUES (the_command_id, result);
  IF result.rejection <> '' THEN
    RETURN result;
  END IF;

  -- The provider comes last, so that its row is locked for the shortest time.
{{- if .HasLedgerRow}}
  SELECT least(result.plan_paid, greatest(0, overpayment - failed)) INTO recovered
  FROM providers WHERE provider_id = the_provider_id FOR NO KEY UPDATE;
{{- end}}
  is_posted := post_to_ledger(the_provider_id, 1, result.plan_paid, result.plan_paid - recovered, 0, 0, -recovered);
  IF result.plan_paid > recovered THEN
    INSERT INTO outbox VALUES (the_command_id, the_claim_id, the_member_id, the_provider_id, account, result.plan_paid - recovered);
  END IF;
  RETURN result;
END $$;

CREATE FUNCTION reverse_claim(the_command_id uuid, the_member_id text, the_claim_id text, the_provider_id text)
RETURNS answer LANGUAGE plpgsql AS $$
DECLARE
  next_sequence int;
  claim claims;
  result answer;
BEGIN
  SELECT sequence + 1 INTO next_sequence FROM members WHERE member_id = the_member_id FOR NO KEY UPDATE;
  SELECT (c.result).* INTO result FROM commands c WHERE command_id = the_command_id;
  IF FOUND THEN
    RETURN result;
  END IF;
  SELECT * INTO claim FROM claims WHERE member_id = the_member_id AND claim_id = the_claim_id AND provider_id = the_provider_id;
  IF NOT FOUND OR claim.is_reversed THEN
    result := (coalesce(next_sequence, 0), CASE WHEN FOUND THEN 'already_reversed' ELSE 'unknown_claim' END, 0, 0, 0, 0, 0)::answer;
    UPDATE members SET sequence = next_sequence WHERE member_id = the_member_id;
  ELSE
    result := claim.amounts;
    result.sequence := next_sequence;
    UPDATE claims SET is_reversed = true WHERE member_id = the_member_id AND claim_id = the_claim_id;
    UPDATE members SET sequence = next_sequence,
      deductible_met[claim.year_index] = deductible_met[claim.year_index] - result.deductible,
      out_of_pocket[claim.year_index] = out_of_pocket[claim.year_index] - result.deductible - result.coinsurance
    WHERE member_id = the_member_id;
    PERFORM post_to_ledger(the_provider_id, -1, -result.plan_paid, 0, 0, 0, result.plan_paid);
  END IF;
  INSERT INTO commands VALUES (the_command_id, result);
  RETURN result;
END $$;

-- record_payouts posts once for each provider, in an order that cannot deadlock.
CREATE FUNCTION record_payouts(provider_ids text[], settled_amounts bigint[], failed_amounts bigint[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  total record;
  is_posted boolean;
BEGIN
  FOR total IN
    SELECT provider_id, sum(settled)::bigint AS settled, sum(failed)::bigint AS failed
    FROM unnest(provider_ids, settled_amounts, failed_amounts) AS results (provider_id, settled, failed)
    GROUP BY provider_id ORDER BY provider_id
  LOOP
    is_posted := post_to_ledger(total.provider_id, 0, 0, 0, total.settled, total.failed, 0);
  END LOOP;
END $$;

CREATE VIEW ledgers AS
SELECT provider_id, claim_count, payable, issued, settled, failed, overpayment
FROM {{if .HasLedgerRow}}providers{{else}}ledger_entries{{end}};
