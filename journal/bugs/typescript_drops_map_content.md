# The TypeScript client committed some Maps as empty objects

`clients/typescript_drops_map_content`. Found by an independent model tester, on real processes.

## How it showed

A Map from `toJSON` or from another realm became `{}`, and a boxed unsafe number was rounded.

## Cause

The check used `instanceof`, and the JSON library does not pass the result of `toJSON` to it.

## Fix

The replacer applies `toJSON` and unboxes itself, and tests with `util.types`. It also refuses promises, iterators and weak collections.

## Cost

None.

## Tests

"a Map or an unsafe number is not changed, however it is wrapped".

A list of types still missed `Blob`, `URLSearchParams`, `Error` and array iterators, so the check now goes by the value's tag.
