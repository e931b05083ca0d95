# A follower refused a valid session read

`clients/follower_refuses_new_query`. Found by an independent model tester, on real processes.

## How it showed

Just after a deployment had returned, 24 of 1,440 session reads with a new field got 400.

## Cause

The follower had not applied the activation, and its refusal was final.

## Fix

A follower redirects a query that it would refuse as `invalid_request` or `not_found`.

## Cost

An invalid session read takes one more hop.

## Tests

`TestOnlyTheLeaderRefusesAnUnknownQuery` failed before the fix.
