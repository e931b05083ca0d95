# `submit --file` recorded valid lines as invalid

`clients/stale_catalog_drops_valid_lines`. Found by an independent model tester, on real processes.

## How it showed

With one node of three cut off before a deployment, 2,608 of 3,000 valid lines ran.

## Cause

The cut-off node answered `Describe` first, and the client refused requests by the first catalog that it got.

## Fix

`Describe` marks a catalog that is not [confirmed](stale_catalog_refuses_valid_request.md). The client prefers a confirmed one, and without one a refusal is `unavailable`.

## Cost

Without a control leader, an invalid line stops `submit --file`.

## Tests

`TestUnconfirmedCatalogRefusesNoRequestForGood` failed before the fix.
